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
   * Updates the value. If the old one holds something that this jar does not know, the turn waits
   * for another jar. The whole of it is logged, so keep what grows in an {@link OrderedMap}.
   */
  void set(V value);

  /**
   * Stores a value that has nothing to do with the old one, and so does not wait if this jar cannot
   * read that. If it throws, the old value stays.
   */
  void replace(V value);

  /** Removes the value. Like {@link #set}, it waits for a jar that knows all of it. */
  void clear();
}
