package dev.holdfast.runtime.codec;

import dev.holdfast.runtime.codec.ValueType.ListOf;
import dev.holdfast.runtime.codec.ValueType.MapOf;
import dev.holdfast.runtime.codec.ValueType.OptionalOf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives a value that is about to be written the components of its predecessor that the writing code
 * does not know.
 *
 * <p>A record that was read, and is written as the same instance, has brought its own (see {@link
 * Sources}). A record that the author has built continues the one in the same place: the same
 * component, the same key of a map, or the element of a list that {@link ListMatch} finds.
 */
final class Merge {
  private Merge() {}

  /** Both values are trees, and {@code type} is the writer's. */
  static void keepUnknown(ValueType type, Object next, Object previous, String place) {
    switch (type) {
      case RecordType record -> mergeRecords(record, (Fields) next, (Fields) previous, place);
      case OptionalOf optional -> {
        if (((Optional<?>) next).isPresent() && ((Optional<?>) previous).isPresent()) {
          Object before = ((Optional<?>) previous).orElseThrow();
          keepUnknown(optional.element(), ((Optional<?>) next).orElseThrow(), before, place);
        }
      }
      case MapOf map -> mergeMaps(map, (Map<?, ?>) next, (Map<?, ?>) previous, place);
      case ListOf list when !(list.element() instanceof Scalar) ->
          new ListMatch(list.element(), (List<?>) next, (List<?>) previous, place)
              .forEachPair((is, was) -> keepUnknown(list.element(), is, was, place + "[]"));
      default -> {}
    }
  }

  private static void mergeRecords(RecordType type, Fields next, Fields previous, String place) {
    if (next.kept != null) {
      return;
    }
    next.kept = previous.unknownTo(type);
    Trees.forEachKnown(
        type,
        next,
        (component, value) -> {
          Object before = previous.values.get(component.name());
          if (before != null) {
            keepUnknown(component.type(), value, before, place + "." + component.name());
          }
        });
  }

  private static void mergeMaps(MapOf type, Map<?, ?> next, Map<?, ?> previous, String place) {
    var before = new HashMap<Object, Map.Entry<?, ?>>();
    previous.entrySet().forEach(was -> before.put(Trees.visible(type.key(), was.getKey()), was));
    next.forEach((key, value) -> {
      Map.Entry<?, ?> was = before.get(Trees.visible(type.key(), key));
      if (was != null) {
        keepUnknown(type.key(), key, was.getKey(), place + "[key]");
        keepUnknown(type.value(), value, was.getValue(), place + "[]");
      }
    });
  }
}
