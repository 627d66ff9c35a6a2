package dev.holdfast.codec;

import dev.holdfast.replication.wire.Encoder;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The second try at a value whose fields cannot be stored. An accessor stands in for a field that
 * holds a forbidden null, or that the constructor makes from what the accessor returns.
 */
final class Accessors {
  private static final ScopedValue<Boolean> ASKED = ScopedValue.newInstance();

  private Accessors() {}

  static void initialize() {
    var _ = asking(Accessors::areAsked);
  }

  static <R> R asking(Supplier<R> write) {
    return ScopedValue.where(ASKED, true).call(write::get);
  }

  static boolean areAsked() {
    return ASKED.isBound();
  }

  static void write(RecordType type, Object record, Encoder out, int depth) {
    @Nullable Object[] values = argumentsOf(type.javaClass(), record, type.components().size());
    int mask = out.size();
    out.tag(0);
    long present = 0;
    for (int i = 0; i < values.length; i++) {
      Object value = values[i];
      if (value == null && type.components().get(i).type() instanceof ValueType.OptionalOf) {
        value = type.javaClass().component(record, i);
      }
      present |= CompiledRecord.writerOf(type, i).write(value, out, depth + 1);
    }
    out.setNumber(mask, present);
  }

  private static @Nullable Object[] argumentsOf(RecordClass type, Object record, int count) {
    @Nullable Object[] shown = new Object[count];
    Arrays.setAll(shown, i -> type.component(record, i));
    Object rebuilt;
    try {
      rebuilt = type.construct(shown);
    } catch (IllegalStateException _) {
      rebuilt = null;
    }
    for (int i = 0; i < count; i++) {
      Object field = type.field(record, i);
      // A mere copy is no stand-in, since a map's copy is equal to it but may lack its lookup.
      boolean isUndone =
          rebuilt != null
              && Objects.deepEquals(field, type.field(rebuilt, i))
              && !Objects.deepEquals(field, shown[i]);
      if (!holdsNull(field) && !isUndone) {
        shown[i] = field;
      }
    }
    return shown;
  }

  private static boolean holdsNull(@Nullable Object value) {
    return switch (value) {
      case Collection<?> all -> all.stream().anyMatch(it -> it == null || holdsNull(it));
      case Map<?, ?> map -> holdsNull(map.keySet()) || holdsNull(map.values());
      case Optional<?> optional -> holdsNull(optional.orElse(null));
      case null, default -> false;
    };
  }
}
