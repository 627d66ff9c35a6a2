package dev.holdfast.codec;

import dev.holdfast.codec.ValueType.ListOf;
import dev.holdfast.codec.ValueType.MapOf;
import dev.holdfast.codec.ValueType.OptionalOf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether anyone could change a value that has just been decoded. Its type does not say,
 * since a record's constructor may copy a list or a map into one that can be changed.
 */
final class Immutability {
  /** The JDK's classes, which have no public names. A view is safe as nobody has what it wraps. */
  private static final Set<Class<?>> UNMODIFIABLE =
      Stream.of(
              List.of(),
              List.of(1),
              Collections.emptyList(),
              Collections.unmodifiableList(new ArrayList<>()),
              Map.of(),
              Map.of(1, 1),
              Collections.emptyMap(),
              new LooseMap(Map.of(), LooseMap.Mark.LOOSE),
              Collections.unmodifiableMap(new HashMap<>()))
          .map(Object::getClass)
          .collect(Collectors.toUnmodifiableSet());

  private Immutability() {}

  static void initialize() {}

  static boolean holds(ValueType type, Object value) {
    return switch (type) {
      case RecordType record -> holdsForComponents(record, value);
      case OptionalOf optional ->
          ((Optional<?>) value).map(content -> holds(optional.element(), content)).orElse(true);
      case ListOf list ->
          UNMODIFIABLE.contains(value.getClass()) && holdsForAll(list.element(), (List<?>) value);
      case MapOf map ->
          UNMODIFIABLE.contains(value.getClass())
              && holdsForAll(map.key(), ((Map<?, ?>) value).keySet())
              && holdsForAll(map.value(), ((Map<?, ?>) value).values());
      default -> isAlways(type);
    };
  }

  private static boolean holdsForComponents(RecordType type, Object record) {
    for (int i = 0; i < type.components().size(); i++) {
      ValueType component = type.components().get(i).type();
      Object value = isAlways(component) ? null : type.javaClass().field(record, i);
      if (value != null && !holds(component, value)) {
        return false;
      }
    }
    return true;
  }

  private static boolean holdsForAll(ValueType type, Iterable<?> values) {
    if (!isAlways(type)) {
      for (Object value : values) {
        if (value != null && !holds(type, value)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isAlways(ValueType type) {
    return type instanceof EnumType
        || (type instanceof Scalar scalar && !scalar.javaClass.isArray());
  }
}
