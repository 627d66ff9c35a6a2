package dev.holdfast.runtime.codec;

import dev.holdfast.runtime.codec.ValueType.ListOf;
import dev.holdfast.runtime.codec.ValueType.MapOf;
import dev.holdfast.runtime.codec.ValueType.OptionalOf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored record that each record of a value continues, so that it keeps the components
 * that the writing code does not know. Records are never matched by what they hold.
 *
 * <p>A record that was read continues itself, wherever it is written (see {@link Sources}). A
 * record that the author has built continues the one in the same place: the same component, or the
 * same key of a map. An index in a list is not a place, so an element that was built continues
 * nothing. {@link MergeCheck} refuses the write if that leaves any doubt.
 */
final class Merge {
  private final String place;

  /** Whether the values are parts of a record that was read, and not of one that was built. */
  private final boolean withinRead;

  private Merge(String place, boolean withinRead) {
    this.place = place;
    this.withinRead = withinRead;
  }

  /**
   * Gives the records of {@code next} their sources. Both values are trees.
   *
   * @param type the writer's type
   * @param previous the value that {@code next} overwrites, if any
   * @throws SchemaConflictException if a component could be lost, or go to the wrong record
   */
  static void keepUnknown(ValueType type, Object next, @Nullable Object previous, String place) {
    new Merge(place, false).merge(type, next, previous);
    if (previous != null) {
      MergeCheck.requireCertain(type, next, previous, place);
    }
  }

  /**
   * Gives the parts of a record that has just been read their sources among the parts of {@code
   * stored}, and returns whether that left no doubt.
   */
  static boolean pairParts(RecordType type, Fields read, Fields stored) {
    try {
      new Merge(type.javaClass().name(), true).mergeWithinRead(type, read, stored);
      return true;
    } catch (SchemaConflictException _) {
      return false; // Reading loses nothing, so only a write of such a part is refused.
    }
  }

  private void merge(ValueType type, Object next, @Nullable Object previous) {
    switch (type) {
      case RecordType record -> mergeRecords(record, (Fields) next, (Fields) previous);
      case OptionalOf optional -> {
        Object before = previous == null ? null : ((Optional<?>) previous).orElse(null);
        ((Optional<?>) next).ifPresent(content -> merge(optional.element(), content, before));
      }
      case MapOf map -> mergeMaps(map, (Map<?, ?>) next, (Map<?, ?>) previous);
      case ListOf list -> mergeLists(list, (List<?>) next, (List<?>) previous);
      default -> {}
    }
  }

  private void mergeRecords(RecordType type, Fields next, @Nullable Fields previous) {
    Fields own = next.source;
    if (own == null) {
      next.source = previous;
      mergeComponents(type, next, previous);
    } else if (own.isInDoubt) {
      throw new SchemaConflictException(
          """
          a %s in %s was rebuilt by the constructor of the record that it was read in, so it is \
          not certain which stored components that this jar lacks are its own, and nothing was \
          written. Run a jar that has them. To give them up, build a new one and write it with \
          replace\
          """
              .formatted(type.javaClass().name(), place));
    } else if (own.hasUntrackedParts) {
      mergeWithinRead(type, next, own);
    } else {
      // Its parts have their own sources, but for any that the author has put in a list or a map.
      mergeComponents(type, next, previous);
    }
  }

  private void mergeWithinRead(RecordType type, Fields next, Fields own) {
    new Merge(place, true).mergeComponents(type, next, own);
    MergeCheck.requireCertain(type, next, own, place);
    Trees.forEachRecord(type, next, (_, part) -> part.wasRead = part.source != null);
  }

  private void mergeComponents(RecordType type, Fields next, @Nullable Fields previous) {
    Trees.forEachKnown(
        type,
        next,
        (component, value) -> {
          Object before = previous == null ? null : previous.values.get(component.name());
          merge(component.type(), value, before);
        });
  }

  private void mergeLists(ListOf type, List<?> next, @Nullable List<?> previous) {
    boolean isAsRead =
        withinRead
            && previous != null
            && Trees.visible(type, next).equals(Trees.visible(type, previous));
    for (int i = 0; i < next.size(); i++) {
      merge(type.element(), next.get(i), isAsRead && previous != null ? previous.get(i) : null);
    }
  }

  private void mergeMaps(MapOf type, Map<?, ?> next, @Nullable Map<?, ?> previous) {
    var before = new HashMap<Object, Map.Entry<?, ?>>();
    if (previous != null) {
      previous.entrySet().forEach(was -> before.put(Trees.visible(type.key(), was.getKey()), was));
    }
    next.forEach((key, value) -> {
      Map.Entry<?, ?> was = before.get(Trees.visible(type.key(), key));
      merge(type.key(), key, was == null ? null : was.getKey());
      merge(type.value(), value, was == null ? null : was.getValue());
    });
  }
}
