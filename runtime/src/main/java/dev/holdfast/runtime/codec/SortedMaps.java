package dev.holdfast.runtime.codec;

import dev.holdfast.runtime.codec.ValueType.ListOf;
import dev.holdfast.runtime.codec.ValueType.MapOf;
import dev.holdfast.runtime.codec.ValueType.OptionalOf;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.SortedMap;

/**
 * Finds the sorted maps in a value that may match keys which are not equal. A map reads back as one
 * that goes by {@code equals}, so such a map would keep its entries, yet no longer find them.
 */
final class SortedMaps {
  private record Place(String record, String component) {}

  /** {@code rule} is the class of the comparator, or of keys that compare themselves. */
  private record Order(Place place, String rule) {}

  private final SequencedSet<Order> found = new LinkedHashSet<>();

  private SortedMaps() {}

  /** Refuses a record with such a map, unless a constructor has sorted what was read likewise. */
  static void requireKept(RecordType type, Object value, Object readBack) {
    SequencedSet<Order> lost = ordersIn(type, value);
    if (!lost.isEmpty()) {
      lost.removeAll(ordersIn(type, readBack));
    }
    if (!lost.isEmpty()) {
      Place place = lost.getFirst().place();
      throw new IllegalArgumentException(
          """
          the sorted map in %s.%s cannot be stored, as it would read back as a map that finds its \
          keys by equals. Sort it in the record's constructor, or store a LinkedHashMap of it\
          """
              .formatted(place.record(), place.component()));
    }
  }

  private static SequencedSet<Order> ordersIn(RecordType type, Object record) {
    var maps = new SortedMaps();
    maps.visitComponents(type, record);
    return maps.found;
  }

  private void visitComponents(RecordType type, Object record) {
    for (int i = 0; i < type.components().size(); i++) {
      RecordType.Component component = type.components().get(i);
      Object value = component.type() instanceof Scalar ? null : type.javaClass().field(record, i);
      if (value != null) {
        visit(component.type(), value, new Place(type.javaClass().name(), component.name()));
      }
    }
  }

  private void visit(ValueType type, Object value, Place place) {
    switch (type) {
      case RecordType record -> visitComponents(record, value);
      case ListOf list -> ((List<?>) value).forEach(each -> visit(list.element(), each, place));
      case OptionalOf optional ->
          ((Optional<?>) value).ifPresent(content -> visit(optional.element(), content, place));
      case MapOf map -> {
        if (value instanceof SortedMap<?, ?> sorted && !sorted.isEmpty()) {
          note(sorted, place);
        }
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
          visit(map.key(), entry.getKey(), place);
          visit(map.value(), entry.getValue(), place);
        }
      }
      default -> {}
    }
  }

  private void note(SortedMap<?, ?> map, Place place) {
    Comparator<?> order = map.comparator();
    Object key = map.firstKey();
    if (order != null
        && !order.equals(Comparator.naturalOrder())
        && !order.equals(Comparator.reverseOrder())) {
      found.add(new Order(place, order.getClass().getName()));
    } else if (key instanceof BigDecimal || key instanceof Record) {
      found.add(new Order(place, key.getClass().getName()));
    }
  }
}
