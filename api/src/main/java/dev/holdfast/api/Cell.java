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

  /** Replaces the value. The whole of it is logged, so keep what grows in an {@link OrderedMap}. */
  void set(V value);

  /** Removes the value. */
  void clear();
}
