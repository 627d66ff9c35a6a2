package dev.holdfast.runtime.state;

import org.jspecify.annotations.Nullable;

/** One object's rows, as a turn or a migration sees them. */
public interface Storage {
  /** Returns the value of a key, or null. */
  byte @Nullable [] get(Key key);

  /** Returns the first rows from {@code from} up to but not {@code to}. */
  Rows scan(Key from, Key to, int limit);

  /** Sets a key, or deletes it if {@code value} is null. */
  void write(Key key, byte @Nullable [] value);

  /** Deletes every key under a prefix. */
  void deleteAll(Key prefix);

  /** Notes that nothing is stored under a prefix, so that a miss there need read nothing. */
  default void knownEmpty(Key prefix) {}
}
