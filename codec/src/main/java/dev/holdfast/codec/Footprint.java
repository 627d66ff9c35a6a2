package dev.holdfast.codec;

import dev.holdfast.codec.ValueType.ListOf;
import dev.holdfast.codec.ValueType.MapOf;
import dev.holdfast.codec.ValueType.OptionalOf;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the memory of a decoded value. Its encoded length is no guide: a string of one letter
 * is 2 bytes there, and 48 here.
 */
final class Footprint {
  private static final int REFERENCE_BYTES = 8;
  private static final int OBJECT_BYTES = 24;

  /** A wrapper, the collection itself, and the header of its array. */
  private static final int COLLECTION_BYTES = 96;

  private static final int MAP_ENTRY_BYTES = 56;

  private Footprint() {}

  static long of(ValueType type, @Nullable Object value) {
    if (value == null) {
      return 0;
    }
    return switch (type) {
      case RecordType record -> ofRecord(record, value);
      case OptionalOf optional ->
          OBJECT_BYTES + of(optional.element(), ((Optional<?>) value).orElse(null));
      case ListOf list ->
          COLLECTION_BYTES + ofAll(list.element(), (List<?>) value, REFERENCE_BYTES);
      case MapOf map ->
          COLLECTION_BYTES
              + ofAll(
                  map.key(),
                  ((Map<?, ?>) value).keySet(),
                  value instanceof LooseMap ? 2 * MAP_ENTRY_BYTES : MAP_ENTRY_BYTES)
              + ofAll(map.value(), ((Map<?, ?>) value).values(), 0);
      case EnumType _ -> 0;
      default -> ofScalar(value);
    };
  }

  private static long ofRecord(RecordType type, Object record) {
    long bytes = OBJECT_BYTES;
    for (int i = 0; i < type.components().size(); i++) {
      RecordType.Component component = type.components().get(i);
      bytes += REFERENCE_BYTES;
      bytes += component.primitive() ? 0 : of(component.type(), type.javaClass().field(record, i));
    }
    return bytes;
  }

  private static long ofAll(ValueType type, Iterable<?> values, int overheadBytes) {
    long bytes = 0;
    for (Object value : values) {
      bytes += overheadBytes + of(type, value);
    }
    return bytes;
  }

  private static long ofScalar(Object value) {
    return switch (value) {
      case String text -> 2 * OBJECT_BYTES + 2L * text.length();
      case BigDecimal decimal -> 4 * OBJECT_BYTES + decimal.unscaledValue().bitLength() / 8;
      case byte[] bytes -> OBJECT_BYTES + (long) bytes.length;
      case int[] ints -> OBJECT_BYTES + (long) Integer.BYTES * ints.length;
      case long[] longs -> OBJECT_BYTES + (long) Long.BYTES * longs.length;
      default -> OBJECT_BYTES;
    };
  }
}
