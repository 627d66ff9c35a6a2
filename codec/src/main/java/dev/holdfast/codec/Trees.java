package dev.holdfast.codec;

import dev.holdfast.codec.RecordType.Component;
import dev.holdfast.codec.ValueType.ListOf;
import dev.holdfast.codec.ValueType.MapOf;
import dev.holdfast.codec.ValueType.OptionalOf;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts a tree, which is a value as it was read with a stored schema. */
final class Trees {
  private Trees() {}

  /** Returns a tree as a value of a type that was derived from a class. */
  static Object toJava(ValueType type, Object tree) {
    return switch (type) {
      case RecordType record -> toRecord(record, (Fields) tree);
      case EnumType constants -> {
        int place = constants.names().indexOf(tree);
        if (place < 0) {
          throw new SchemaConflictException(constants.whyUnknown(tree));
        }
        yield constants.values().get(place);
      }
      default -> mapElements(type, tree, Trees::toJava);
    };
  }

  /** Returns a tree of {@code type} in a form that compares by content. */
  static Object contentOf(ValueType type, Object tree) {
    return switch (tree) {
      case Fields fields -> {
        var content = new TreeMap<>(fields.values);
        for (Component component : fields.type.components()) {
          content.computeIfPresent(component.name(), (_, it) -> contentOf(component.type(), it));
        }
        yield content;
      }
      case byte[] array -> ByteBuffer.wrap(array);
      case int[] array -> IntBuffer.wrap(array);
      case long[] array -> LongBuffer.wrap(array);
      default -> mapElements(type, tree, Trees::contentOf);
    };
  }

  private static Object toRecord(RecordType type, Fields fields) {
    @Nullable Object[] values = new Object[type.components().size()];
    for (int i = 0; i < values.length; i++) {
      Component component = type.components().get(i);
      Object value = fields.values.get(component.name());
      values[i] = value == null ? null : toJava(component.type(), value);
    }
    return type.construct(values);
  }

  /** Converts the elements of a list, an optional or a map, and leaves any other value as it is. */
  private static Object mapElements(
      ValueType type, Object value, BiFunction<ValueType, Object, Object> convert) {
    return switch (type) {
      case ListOf list ->
          Containers.list(
              ((List<?>) value)
                  .stream()
                      .map(each -> convert.apply(list.element(), each))
                      .collect(Collectors.toCollection(ArrayList::new)));
      case OptionalOf optional ->
          ((Optional<?>) value).map(each -> convert.apply(optional.element(), each));
      case MapOf map -> {
        var converted = new LinkedHashMap<>();
        ((Map<?, ?>) value)
            .forEach((key, each) ->
                converted.put(convert.apply(map.key(), key), convert.apply(map.value(), each)));
        if (converted.size() < ((Map<?, ?>) value).size()) {
          throw new SchemaConflictException(
              "two keys of a stored map are equal as this jar reads them");
        }
        yield Containers.map(converted, Containers.markOf(value));
      }
      default -> value;
    };
  }
}
