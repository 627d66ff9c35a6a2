package dev.holdfast.codec;

import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A record in a tree: its components that are present, by name. */
final class Fields {
  /** The type that the values were written with. */
  final RecordType type;

  final SortedMap<String, Object> values = new TreeMap<>();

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
}
