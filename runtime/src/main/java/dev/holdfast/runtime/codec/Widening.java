package dev.holdfast.runtime.codec;

import dev.holdfast.runtime.codec.RecordType.Component;
import dev.holdfast.runtime.codec.ValueType.ListOf;
import dev.holdfast.runtime.codec.ValueType.MapOf;
import dev.holdfast.runtime.codec.ValueType.OptionalOf;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Makes the schema to write a tree with: the writer's own, and room for all that the tree keeps.
 * Each place is widened on its own, since another jar may have two classes where the writer has
 * one.
 */
final class Widening {
  /** The wide types of the records that enclose the present place, for those that recur in it. */
  private final Map<RecordType, RecordType> enclosing = new HashMap<>();

  private final String place;

  private Widening(String place) {
    this.place = place;
  }

  static Schema schemaFor(ValueType writer, Object tree, String place) {
    return Schema.of(new Widening(place).widen(writer, List.of(tree)));
  }

  /** {@code trees} are all the values in one place, such as the elements of a list. */
  private ValueType widen(ValueType type, List<?> trees) {
    return switch (type) {
      case RecordType record -> widenRecord(record, trees);
      case ListOf list ->
          new ListOf(widen(list.element(), inner(trees, it -> ((List<?>) it).stream())));
      case OptionalOf optional ->
          new OptionalOf(
              widen(optional.element(), inner(trees, it -> ((Optional<?>) it).stream())));
      case MapOf map ->
          new MapOf(
              widen(map.key(), inner(trees, it -> ((Map<?, ?>) it).keySet().stream())),
              widen(map.value(), inner(trees, it -> ((Map<?, ?>) it).values().stream())));
      default -> type;
    };
  }

  private RecordType widenRecord(RecordType own, List<?> trees) {
    RecordType recurring = enclosing.get(own);
    if (recurring != null) {
      return recurring;
    }
    var all = new LinkedHashSet<Fields>();
    trees.forEach(tree -> Trees.forEachRecord(own, tree, (_, record) -> all.add(record)));
    if (all.stream().noneMatch(Fields::keepsUnknown)) {
      return own;
    }
    List<Fields> records = all.stream().filter(record -> record.type.equals(own)).toList();
    List<RecordType> keptFrom =
        records.stream()
            .filter(Fields::keepsUnknown)
            .map(record -> Objects.requireNonNull(record.source).type)
            .distinct()
            .toList();
    Collection<Component> carried = carried(own, keptFrom);
    var retired = new TreeSet<>(own.retired());
    keptFrom.forEach(stored -> retired.addAll(stored.retired()));
    carried.forEach(component -> retired.add(component.name()));
    own.components().forEach(component -> retired.remove(component.name()));

    var wide = new RecordType(List.copyOf(retired), null);
    enclosing.put(own, wide);
    for (Component component : own.components()) {
      List<?> values = inner(records, it -> Stream.ofNullable(it.values.get(component.name())));
      wide.add(
          new Component(component.name(), widen(component.type(), values), component.primitive()));
    }
    enclosing.remove(own);
    carried.forEach(wide::add);
    return wide;
  }

  /** Returns the components to keep. A retired one is given up if it would make the write fail. */
  private Collection<Component> carried(RecordType own, List<RecordType> keptFrom) {
    var carried = new TreeMap<String, Component>();
    Set<String> mixed = new HashSet<>();
    for (RecordType stored : keptFrom) {
      for (Component component : stored.components()) {
        if (own.component(component.name()) == null
            && !isSame(carried.computeIfAbsent(component.name(), _ -> component), component)) {
          mixed.add(component.name());
        }
      }
    }
    for (String name : mixed) {
      if (!own.retired().contains(name)) {
        throw new SchemaConflictException(
            "%s would mix two versions of %s, which this jar does not know".formatted(place, name));
      }
      carried.remove(name);
    }
    int room = RecordType.COMPONENTS_MAX - own.components().size();
    for (String name : own.retired()) {
      if (carried.size() > room) {
        carried.remove(name);
      }
    }
    if (carried.size() > room) {
      throw new SchemaConflictException(place + " has no room to keep " + carried.keySet());
    }
    return carried.values();
  }

  private static boolean isSame(Component one, Component other) {
    return one.primitive() == other.primitive()
        && Schema.of(one.type()).equals(Schema.of(other.type()));
  }

  private static <T> List<?> inner(List<T> trees, Function<T, Stream<?>> parts) {
    return trees.stream().<Object>flatMap(parts).toList();
  }
}
