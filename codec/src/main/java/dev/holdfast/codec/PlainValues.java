package dev.holdfast.codec;

import dev.holdfast.replication.wire.Decoder;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stored value without its class, as maps, collections, numbers and text that any JSON
 * writer takes. Those take a hundred times the room of their bytes, so the collections and maps of
 * a large value read each element only as it is come to.
 */
public final class PlainValues {
  private static final int SMALL_BYTES_MAX = 16 << 10;

  /** The bytes of a large value, or null. */
  private final byte @Nullable [] large;

  private record Pair(@Nullable Object key, @Nullable Object value) {}

  private PlainValues(byte @Nullable [] large) {
    this.large = large;
  }

  /** Reads the value that follows a header, and ends the input. */
  public static @Nullable Object read(Schema schema, Decoder in) {
    if (in.remaining() <= SMALL_BYTES_MAX) {
      return new PlainValues(null).read(schema.type(), in, 0);
    }
    byte[] bytes = in.raw(in.remaining());
    return new PlainValues(bytes).read(schema.type(), new Decoder(bytes), 0);
  }

  private @Nullable Object read(ValueType type, Decoder in, int depth) {
    return switch (type) {
      case RecordType record -> components(record, in, depth);
      case ValueType.ListOf list ->
          elements(in.length(), in, it -> read(list.element(), it, depth));
      case ValueType.OptionalOf optional -> in.flag() ? read(optional.element(), in, depth) : null;
      case ValueType.MapOf map -> entries(map, in, depth);
      default -> {
        Object value = type.read(in, depth);
        yield value instanceof Double real && !Double.isFinite(real) ? real.toString() : value;
      }
    };
  }

  private Object components(RecordType record, Decoder in, int depth) {
    RecordType.requireShallow(depth);
    long present = in.number();
    var all = new LinkedHashMap<String, @Nullable Object>();
    for (RecordType.Component it : record.components()) {
      Object absent = it.primitive() ? it.absent() : null;
      all.put(it.name(), (present & 1) != 0 ? read(it.type(), in, depth + 1) : absent);
      present >>>= 1;
    }
    return all;
  }

  /** JSON's keys are text, so a map with any other kind of key becomes a list of pairs. */
  private Object entries(ValueType.MapOf type, Decoder in, int depth) {
    int size = ValueType.MapOf.sizeAfter(in.number(), in);
    Collection<Pair> pairs =
        elements(
            size, in, it -> new Pair(read(type.key(), it, depth), read(type.value(), it, depth)));
    return type.key() == Scalar.STRING || type.key() instanceof EnumType ? mapOf(pairs) : pairs;
  }

  private <T extends @Nullable Object> Collection<T> elements(
      int size, Decoder in, Function<Decoder, T> element) {
    byte[] bytes = large;
    if (bytes == null) {
      var all = new ArrayList<T>(size);
      while (all.size() < size) {
        all.add(element.apply(in));
      }
      return all;
    }
    int start = bytes.length - in.remaining();
    for (int left = size; left > 0; left--) {
      var _ = element.apply(in); // Only reading them shows where they end.
    }
    return new AbstractCollection<>() {
      @Override
      public Iterator<T> iterator() {
        var again = new Decoder(bytes);
        again.skip(start);
        return Stream.generate(() -> element.apply(again)).limit(size).iterator();
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  private static Map<@Nullable Object, @Nullable Object> mapOf(Collection<Pair> pairs) {
    return new AbstractMap<>() {
      @Override
      public Set<Entry<@Nullable Object, @Nullable Object>> entrySet() {
        return new AbstractSet<>() {
          @Override
          public Iterator<Entry<@Nullable Object, @Nullable Object>> iterator() {
            return pairs.stream()
                .<Entry<@Nullable Object, @Nullable Object>>map(
                    it -> new SimpleImmutableEntry<>(it.key, it.value))
                .iterator();
          }

          @Override
          public int size() {
            return pairs.size();
          }
        };
      }
    };
  }
}
