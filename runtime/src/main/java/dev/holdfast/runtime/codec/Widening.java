package dev.holdfast.runtime.codec;

import dev.holdfast.runtime.codec.RecordType.Component;
import dev.holdfast.runtime.codec.ValueType.ListOf;
import dev.holdfast.runtime.codec.ValueType.MapOf;
import dev.holdfast.runtime.codec.ValueType.OptionalOf;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Makes the schema to write a tree with: the writer's own, and room for all that the tree keeps.
 */
final class Widening {
  /** For each of the writer's records, the stored types from which it keeps components. */
  private final Map<RecordType, Set<RecordType>> keptFrom = new HashMap<>();

  private final Map<RecordType, RecordType> widened = new HashMap<>();
  private final String place;

  private Widening(String place) {
    this.place = place;
  }

  static Schema schemaFor(ValueType writer, Object tree, String place) {
    var widening = new Widening(place);
    Trees.forEachRecord(writer, tree, widening::note);
    return Schema.of(widening.widen(writer));
  }

  private void note(RecordType own, Fields fields) {
    if (fields.source != null && fields.keepsUnknown()) {
      keptFrom.computeIfAbsent(own, _ -> new LinkedHashSet<>()).add(fields.source.type);
    }
  }

  private ValueType widen(ValueType type) {
    return switch (type) {
      case RecordType record -> widenRecord(record);
      case ListOf list -> new ListOf(widen(list.element()));
      case OptionalOf optional -> new OptionalOf(widen(optional.element()));
      case MapOf map -> new MapOf(widen(map.key()), widen(map.value()));
      default -> type;
    };
  }

  private RecordType widenRecord(RecordType own) {
    RecordType wide = widened.get(own);
    if (wide != null) {
      return wide;
    }
    var retired = new TreeSet<>(own.retired());
    var extra = new TreeMap<String, Component>();
    for (RecordType stored : keptFrom.getOrDefault(own, Set.of())) {
      retired.addAll(stored.retired());
      stored.components().stream()
          .filter(component -> own.component(component.name()) == null)
          .forEach(component -> extra.merge(component.name(), component, this::same));
    }
    if (own.components().size() + extra.size() > RecordType.COMPONENTS_MAX) {
      throw new SchemaConflictException(place + " has no room to keep " + extra.keySet());
    }
    wide = new RecordType(List.copyOf(retired), null);
    widened.put(own, wide);
    for (Component component : own.components()) {
      wide.add(new Component(component.name(), widen(component.type()), component.primitive()));
    }
    extra.values().forEach(wide::add);
    return wide;
  }

  private Component same(Component one, Component other) {
    if (one.primitive() != other.primitive()
        || !Schema.of(one.type()).equals(Schema.of(other.type()))) {
      throw new SchemaConflictException(
          "%s would mix two versions of %s, which this jar does not know"
              .formatted(place, one.name()));
    }
    return one;
  }
}
