package dev.holdfast.codec;

import dev.holdfast.replication.wire.Decoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stored value without its class, as maps, lists, numbers and text that any JSON writer
 * takes.
 */
public final class PlainValues {
  private PlainValues() {}

  /** Reads the value that follows a header. */
  public static @Nullable Object read(Schema schema, Decoder in) {
    return plain(schema.type(), schema.type().read(in, 0));
  }

  private static @Nullable Object plain(ValueType type, @Nullable Object tree) {
    if (tree == null) {
      return null;
    }
    return switch (type) {
      case RecordType record -> components(record, (Fields) tree);
      case ValueType.ListOf list ->
          ((List<?>) tree).stream().map(it -> plain(list.element(), it)).toList();
      case ValueType.OptionalOf optional ->
          plain(optional.element(), ((Optional<?>) tree).orElse(null));
      case ValueType.MapOf map -> entries(map, (Map<?, ?>) tree);
      default -> tree instanceof Double real && !Double.isFinite(real) ? real.toString() : tree;
    };
  }

  private static Object components(RecordType record, Fields fields) {
    var all = new LinkedHashMap<String, @Nullable Object>();
    for (RecordType.Component it : record.components()) {
      Object stored = fields.values.get(it.name());
      all.put(it.name(), plain(it.type(), stored == null ? it.absent() : stored));
    }
    return all;
  }

  /** JSON's keys are text, so a map with any other kind of key becomes a list of pairs. */
  private static Object entries(ValueType.MapOf type, Map<?, ?> map) {
    if (type.key() == Scalar.STRING || type.key() instanceof EnumType) {
      var all = new LinkedHashMap<Object, @Nullable Object>();
      map.forEach((key, value) -> all.put(key, plain(type.value(), value)));
      return all;
    }
    return map.entrySet().stream()
        .map(it -> new Pair(plain(type.key(), it.getKey()), plain(type.value(), it.getValue())))
        .toList();
  }

  /** An entry of a map whose keys are not text. */
  public record Pair(@Nullable Object key, @Nullable Object value) {}
}
