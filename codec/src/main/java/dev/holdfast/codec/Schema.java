package dev.holdfast.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layout that values were written with: the names and types of their components, and the names
 * of their enums' constants. It names no class of the author's, so those may be renamed freely.
 * Immutable, so any thread may use it.
 */
public final class Schema {
  /** The schemas of the types that are built in, such as {@code Long}. These never change. */
  public static final List<Schema> BUILT_IN = Stream.of(Scalar.values()).map(Schema::of).toList();

  private final byte[] bytes;

  /** Parsed on first use, since most schemas that are read are only compared with the reader's. */
  private volatile @Nullable ValueType parsed;

  /** The type that this was made from, unless it was read. */
  private final @Nullable ValueType source;

  private Schema(byte[] bytes, @Nullable ValueType source) {
    this.bytes = bytes;
    this.source = source;
  }

  static Schema of(ValueType type) {
    return new Schema(SchemaFormat.encode(type), type);
  }

  /** Reads what {@link #write} wrote. */
  public static Schema read(Decoder in) {
    return new Schema(in.bytes(), null);
  }

  /** Writes the schema so that more can follow. */
  public void write(Encoder out) {
    out.bytes(bytes);
  }

  /**
   * Checks that code with this schema can safely read values of {@code stored}.
   *
   * @param place names the value in the error
   * @throws SchemaConflictException if it cannot
   */
  public void requireReadable(Schema stored, String place) {
    List<String> conflicts = Compatibility.ofReading(stored.type(), type(), place);
    if (!conflicts.isEmpty()) {
      throw new SchemaConflictException(String.join(". ", conflicts));
    }
  }

  /** Returns whether code with this schema can read values of {@code stored} with no default. */
  public boolean isCoveredBy(Schema stored) {
    return equals(stored) || Compatibility.covers(stored.type(), type());
  }

  /**
   * Returns why a jar with this schema may not follow one with {@code earlier}. That covers the
   * components and constants that it has lost, which a read objects to only when it meets one.
   */
  public List<String> conflictsFollowing(Schema earlier, String place) {
    return Compatibility.ofUpgrade(earlier.type(), type(), place);
  }

  /**
   * Returns each way in which a value of this schema may be unreadable to a jar with {@code
   * earlier}, as the end of a sentence about that value.
   */
  public List<String> noveltiesSince(Schema earlier, String place) {
    return Compatibility.novelties(earlier.type(), type(), place);
  }

  /** Returns the type, with its classes, from which a running jar's schema was derived. */
  ValueType source() {
    return Objects.requireNonNull(source);
  }

  /** Returns a type that deals in trees, and that the caller may change. */
  ValueType copyOfType() {
    return SchemaFormat.decode(bytes);
  }

  /** Returns a type that deals in trees. */
  ValueType type() {
    ValueType type = parsed;
    if (type == null) {
      type = copyOfType();
      parsed = type;
    }
    return type;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Schema that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
