package dev.holdfast.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.lang.reflect.Type;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes one class of stored value, and reads any version of it. Any thread may use it. */
public final class Codec<V> {
  private static final ClassCache<Codec<?>> BY_CLASS = new ClassCache<>(Codec::new);
  private static final int USUAL_BYTES_MAX = 256;

  private final String name;

  static {
    // A class that is first initialized as a handler's stack overflows stays unusable.
    Immutability.initialize();
    Lookups.initialize();
    Containers.initialize();
    Accessors.initialize();
  }

  private final ValueType type;
  private final Schema schema;
  private final boolean isBuiltIn;
  private final boolean mayReadBackChanged;
  private final boolean hasMaps;

  /** The other schema that was last found readable, so that it is not parsed for every value. */
  private volatile @Nullable Schema lastReadable;

  /** The size of the largest small value so far. It is only a hint, so threads may race for it. */
  private int usualBytes;

  private Codec(Class<V> javaClass) {
    name = javaClass.getSimpleName();
    var derivation = new Derivation(Codec::refuse);
    type = derivation.derive(javaClass);
    derivation.compile();
    mayReadBackChanged = type instanceof RecordType && !derivation.isPlainData();
    hasMaps = derivation.hasMaps();
    schema = Schema.of(type);
    isBuiltIn = Schema.BUILT_IN.contains(schema);
  }

  /**
   * Returns the codec of a type.
   *
   * @throws IllegalArgumentException if values of that type cannot be stored
   */
  @SuppressWarnings("unchecked") // The cache holds each class's own codec.
  public static <V> Codec<V> of(Class<V> type) {
    return (Codec<V>) BY_CLASS.get(type);
  }

  static void forgetAll() {
    BY_CLASS.clear();
  }

  /** Returns the schema of this version of the class. */
  public Schema schema() {
    return schema;
  }

  /** Returns whether the type is one such as {@code Long}, whose schema never changes. */
  public boolean isBuiltIn() {
    return isBuiltIn;
  }

  /** Returns whether nobody can change a value that this codec has just decoded. */
  public boolean isImmutable(V decoded) {
    return Immutability.holds(type, Objects.requireNonNull(decoded));
  }

  /**
   * Returns what gives each caller a {@link Loan} of {@code value}, through which it cannot be
   * changed. The value must stay as it is for as long as any loan is in use.
   */
  @SuppressWarnings("unchecked") // A loan has its value's type.
  public Supplier<V> lender(V value) {
    return isImmutable(value) ? () -> value : () -> (V) new Loan().of(type, value);
  }

  /** Returns roughly how much memory a value takes that this codec has decoded. */
  public long weightBytes(V decoded) {
    return Footprint.of(type, Objects.requireNonNull(decoded));
  }

  /** Encodes a value with its schema. */
  public byte[] encode(V value) {
    return encode(value, Header.INLINE);
  }

  /** Encodes a value as every format can hold it. */
  public byte[] encode(V value, Header header) {
    return encode(value, header, 0);
  }

  /**
   * Encodes a value for a cluster that stores {@code format}.
   *
   * @throws IllegalArgumentException if it would not read back the same
   */
  public byte[] encode(V value, Header header, int format) {
    Objects.requireNonNull(value, "null cannot be stored");
    try {
      return encodeChecked(value, header, format);
    } catch (IllegalArgumentException | NullPointerException _) {
      return Accessors.asking(() -> encodeChecked(value, header, format));
    }
  }

  private byte[] encodeChecked(V value, Header header, int format) {
    var out = new Encoder(usualBytes);
    header.write(schema, out);
    int headerBytes = out.size();
    Lookups lookups = Lookups.NONE;
    if (mayReadBackChanged && hasMaps) {
      lookups = Lookups.metBy(() -> type.write(value, out, 0), format);
    } else {
      Scalar.write(type, value, out, 0);
    }
    byte[] encoded = out.toBytes();
    if (encoded.length > usualBytes && encoded.length <= USUAL_BYTES_MAX) {
      usualBytes = encoded.length;
    }
    if (mayReadBackChanged) {
      requireReadsBack(Arrays.copyOfRange(encoded, headerBytes, encoded.length), lookups);
    }
    return encoded;
  }

  /** Reads what {@link #encode(Object)} wrote. */
  public V decode(byte[] bytes) {
    var in = new Decoder(bytes);
    return decode(Schema.read(in), in);
  }

  /**
   * Reads the value that follows a header, whichever version of the class encoded it.
   *
   * @throws SchemaConflictException unless this version knows all of it
   */
  @SuppressWarnings("unchecked") // The type was derived from V.
  public V decode(Schema stored, Decoder in) {
    return (V) (stored.equals(schema) ? read(type, in) : Trees.toJava(type, wholeTree(stored, in)));
  }

  /** Reads as much of a value as this version knows. The result may be shown, and never stored. */
  @SuppressWarnings("unchecked") // The type was derived from V.
  public V decodeToShow(Schema stored, Decoder in) {
    return (V) (stored.equals(schema) ? read(type, in) : Trees.toJava(type, tree(stored, in)));
  }

  /** Runs {@code decoding}, whose values then have lists and maps that may be changed. */
  public static <T> T changeable(Supplier<T> decoding) {
    return Containers.changeable(decoding);
  }

  /**
   * Checks a value that is about to be overwritten, and runs none of its constructors.
   *
   * @throws SchemaConflictException unless this version knows all of it
   */
  public void requireKnown(Schema stored, Decoder in) {
    if (!stored.equals(schema)) {
      var _ = wholeTree(stored, in);
    }
  }

  /** Returns whether a value holds a component or a constant that this version has retired. */
  public boolean holdsRetired(Schema stored, Decoder in) {
    return !stored.equals(schema) && ValueSurvey.of(type, read(stored.type(), in)).foundRetired();
  }

  private Object wholeTree(Schema stored, Decoder in) {
    Object tree = tree(stored, in);
    ValueSurvey.of(type, tree).requireAllKnown();
    return tree;
  }

  private Object tree(Schema stored, Decoder in) {
    Schema readable = lastReadable;
    if (readable == null || !readable.equals(stored)) {
      schema.requireReadable(stored, name);
      readable = stored;
      lastReadable = stored;
    }
    return read(readable.type(), in);
  }

  /** Each read runs the records' constructors again, and finds a map's keys by their equality. */
  private void requireReadsBack(byte[] body, Lookups lookups) {
    var out = new Encoder(body.length);
    try {
      Object reread = read(type, new Decoder(body));
      lookups.requireKeptBy(() -> type.write(reread, out, 0), name);
    } catch (MalformedException | IllegalStateException e) {
      throw new IllegalArgumentException(
          "this %s cannot be stored, as it could not be read: %s".formatted(name, e.getMessage()),
          e);
    }
    byte[] again = out.toBytes();
    // A constructor that copies a map may change its order, and so the bytes, but not the value.
    if (!Arrays.equals(body, again) && !contentOf(body).equals(contentOf(again))) {
      throw new IllegalArgumentException(
          """
          this %s cannot be stored, as it would read back as another value. Every read runs its \
          records' constructors again, so they must leave their own results unchanged\
          """
              .formatted(name));
    }
  }

  private Object contentOf(byte[] body) {
    return Trees.contentOf(schema.type(), read(schema.type(), new Decoder(body)));
  }

  private static Object read(ValueType type, Decoder in) {
    try {
      Object value = Scalar.read(type, in, 0);
      in.expectEnd();
      return value;
    } catch (ArithmeticException | DateTimeException e) {
      throw new MalformedException("a stored value is out of range: " + e.getMessage());
    }
  }

  private static ValueType refuse(Type type) {
    throw new IllegalArgumentException(
        type.getTypeName() + " cannot be stored; Context lists the types that can");
  }
}
