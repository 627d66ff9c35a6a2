package dev.holdfast.api;

import java.util.Optional;

/**
 * One {@linkplain Context stored value} of an object. A turn sees its own changes, and those of
 * every turn before it.
 *
 * @param <V> the value's type
 */
public interface Cell<V> {
  /** Returns the value, or nothing if it was never set or has been cleared. */
  Optional<V> get();

  /**
   * Updates the value, and keeps any components that another version of the code has stored in it.
   * It fails if it is not certain where those belong, as when an element of a list is rebuilt. The
   * whole of it is logged, so keep what grows in an {@link OrderedMap}.
   */
  void set(V value);

  /**
   * Stores a value that has nothing to do with the old one, so that nothing of that is kept. If it
   * throws, the old value stays.
   */
  void replace(V value);

  /** Removes the value. */
  void clear();
}
