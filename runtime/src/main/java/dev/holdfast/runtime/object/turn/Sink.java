package dev.holdfast.runtime.object.turn;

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
   * Returns whether its items are stored ones, which reveal no reads, so that G2 is enough. If a
   * successor can withdraw them, the sink must ask the {@link OwnerConfirmation} as each one
   * leaves.
   */
  default boolean takesOnlyStoredItems() {
    return false;
  }

  /** Returns whether anyone would notice a delay. It is asked on the loop, and is only a hint. */
  default boolean isAwaited(List<T> items) {
    return true;
  }
}
