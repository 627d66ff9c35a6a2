package dev.holdfast.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A map of {@linkplain Context stored values}, in the order of its keys. Only the entries that a
 * turn touches are read or logged, so it may be larger than memory. A turn sees its own changes,
 * and those of every turn before it.
 *
 * <p>A read may wait for the disk. That delays this object, and no other.
 *
 * @param <K> the keys' type
 * @param <V> the values' type
 */
public interface OrderedMap<K, V> {
  /** Returns the value of {@code key}, if it has one. */
  Optional<V> get(K key);

  /**
   * Sets the value of {@code key}. If the old one holds something that this jar does not know, the
   * turn waits for another jar. It reads the old value only if another version has written here.
   */
  void put(K key, V value);

  /**
   * Stores a value that has nothing to do with the old one, and so does not wait if this jar cannot
   * read that. If it throws, the old value stays.
   */
  void replace(K key, V value);

  /** Removes {@code key}, if it is there. It waits for a jar that knows all of its value. */
  void remove(K key);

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

  /**
   * Says that this object's map now holds all that it should of the cell or map called {@code
   * source}. A jar which says that it has {@linkplain Definition#moved moved} here waits for that.
   * The mark lapses if a jar without this map writes {@code source}.
   *
   * @throws IllegalArgumentException unless the object declares another cell or map of that name
   */
  void markCopiedFrom(String source);
}
