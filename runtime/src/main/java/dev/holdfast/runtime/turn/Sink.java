package dev.holdfast.runtime.turn;

import java.util.List;

/**
 * Takes outputs of one kind a batch at a time, so that they share one hand-off. As for any {@link
 * Output}, it never hears of those whose turn was undone or whose shard was fenced.
 */
@FunctionalInterface
public interface Sink<T> {
  /** Called on the loop, in the object's order, once G2 and G3 allow. It may keep the list. */
  void release(List<T> items);

  /** Returns whether anyone would notice a delay. It is asked on the loop, and is only a hint. */
  default boolean isAwaited() {
    return true;
  }
}
