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

  /**
   * Returns whether its items are stored ones, which any owner would send, so that G2 is enough.
   */
  default boolean takesOnlyStoredItems() {
    return false;
  }

  /** Returns whether anyone would notice a delay. It is asked on the loop, and is only a hint. */
  default boolean isAwaited(List<T> items) {
    return true;
  }
}
