package dev.holdfast.api;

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
public interface OrderedMap<K, V> extends ReadOnlyMap<K, V> {
  /**
   * Sets the value of {@code key}, and keeps any components that another version of the code has
   * stored there. It reads the old value only if such a version has written to this map.
   */
  void put(K key, V value);

  /**
   * Stores a value that has nothing to do with the old one, so that nothing of that is kept. If it
   * throws, the old value stays.
   */
  void replace(K key, V value);

  /** Removes {@code key}, if it is there. */
  void remove(K key);

  /**
   * Returns the map as it is now, for the body of a {@link Reply#later} to read while other turns
   * go on. It copies no entries, and can be read only until the request has been answered. A
   * request may read 16 MiB from its snapshots in all, and further reads throw.
   *
   * @throws IllegalStateException in a turn that may write, which is any but a GET's
   */
  ReadOnlyMap<K, V> snapshot();
}
