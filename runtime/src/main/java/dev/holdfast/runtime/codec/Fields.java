package dev.holdfast.runtime.codec;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A record in a tree: its components that are present, by name. */
final class Fields {
  /** The type that the values were written with. */
  final RecordType type;

  final SortedMap<String, Object> values = new TreeMap<>();

  /**
   * In a tree that is about to be written: the components to keep although {@link #type} lacks
   * them. It is null until the stored record that this one continues has been found.
   */
  @Nullable Fields kept;

  /** {@code values} has null for each absent component. */
  Fields(RecordType type, @Nullable Object[] values) {
    this.type = type;
    for (int i = 0; i < values.length; i++) {
      Object value = values[i];
      if (value != null) {
        this.values.put(type.components().get(i).name(), value);
      }
    }
  }

  /** Returns those of the components that {@code reader} does not have. */
  Fields unknownTo(RecordType reader) {
    var unknown = new Fields(type, new Object[0]);
    unknown.values.putAll(values);
    reader.components().forEach(known -> unknown.values.remove(known.name()));
    return unknown;
  }

  /** Returns the components, kept ones too, in the order of {@code writer}. */
  @Nullable Object[] valuesOf(RecordType writer) {
    List<RecordType.Component> components = writer.components();
    @Nullable Object[] ordered = new Object[components.size()];
    for (int i = 0; i < ordered.length; i++) {
      String name = components.get(i).name();
      ordered[i] = values.getOrDefault(name, kept == null ? null : kept.values.get(name));
    }
    return ordered;
  }
}
