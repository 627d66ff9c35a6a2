package dev.holdfast.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The ways to read an {@link OrderedMap}, or a {@linkplain OrderedMap#snapshot snapshot} of one.
 *
 * @param <K> the keys' type
 * @param <V> the values' type
 */
public interface ReadOnlyMap<K, V> {
  /** Returns the value of {@code key}, if it has one. */
  Optional<V> get(K key);

  /**
   * Returns the first {@code limit} entries, or all if there are fewer. They are all in memory at
   * once, so go through large values with {@link #entries}.
   */
  List<Map.Entry<K, V>> first(int limit);

  /** Returns the first {@code limit} entries with keys above {@code key}, or all if fewer. */
  List<Map.Entry<K, V>> after(K key, int limit);

  /**
   * Returns every entry, reading about a megabyte at a time. The iteration must end within the
   * turn, and need not show changes that are made during it.
   */
  Iterable<Map.Entry<K, V>> entries();
}
