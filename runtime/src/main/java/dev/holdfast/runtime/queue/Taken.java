package dev.holdfast.runtime.queue;

import dev.holdfast.runtime.state.Key;

/** The rows of an {@link Index} that its activation has in hand. */
abstract class Taken {
  int size;

  final boolean isEmpty() {
    return size == 0;
  }

  abstract boolean contains(Key key);

  /** Returns the lowest key. There must be one. */
  abstract Key first();
}
