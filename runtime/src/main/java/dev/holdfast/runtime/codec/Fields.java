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
   * In a tree that is about to be written: the stored record that this one continues, if any. Those
   * of its components that {@link #type} lacks are written too.
   */
  @Nullable Fields source;

  /** Whether {@link #source} is what this very record was read from, and not what it overwrites. */
  boolean wasRead;

  /** In a tree that was made of a Java value: the record itself. */
  @Nullable Object instance;

  /**
   * In a stored tree: whether the record that was read from this holds parts that {@link Sources}
   * cannot know, such as a shared constant or the copy that an accessor makes.
   */
  volatile boolean hasUntrackedParts;

  /** Whether this stands for a stored record that could not be told from others. */
  boolean isInDoubt;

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

  /** Returns whether {@link #source} has a component that {@link #type} lacks. */
  boolean keepsUnknown() {
    return source != null
        && source.values.keySet().stream().anyMatch(name -> type.component(name) == null);
  }

  /**
   * Returns the components that are present and that {@code reader} lacks. The author has given up
   * those that are retired, so they are left out and never cause a refusal.
   */
  List<String> unknownTo(RecordType reader) {
    return values.keySet().stream()
        .filter(name -> reader.component(name) == null && !reader.retired().contains(name))
        .toList();
  }

  /** Returns the components, kept ones too, in the order of {@code writer}. */
  @Nullable Object[] valuesOf(RecordType writer) {
    List<RecordType.Component> components = writer.components();
    @Nullable Object[] ordered = new Object[components.size()];
    for (int i = 0; i < ordered.length; i++) {
      String name = components.get(i).name();
      ordered[i] =
          source != null && type.component(name) == null
              ? source.values.get(name)
              : values.get(name);
    }
    return ordered;
  }
}
