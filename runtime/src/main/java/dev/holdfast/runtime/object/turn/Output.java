package dev.holdfast.runtime.object.turn;

/**
 * An effect of a turn. G1: the only way for anything to leave an object is to be emitted as one of
 * these. If the turn throws or the shard is fenced, it is never released.
 */
@FunctionalInterface
public interface Output {
  /** A6: holds its turn at the gate until no former owner can begin an attempt at a call. */
  Output AFTER_FORMER_OWNERS = () -> {};

  /** Called on the loop, in the object's order, once G2 and G3 allow. */
  void release();

  /** Returns whether anyone would notice a delay. It is asked on the loop, and is only a hint. */
  default boolean isAwaited() {
    return true;
  }

  /** Returns roughly how much memory this keeps alive while it waits. The worker asks, once. */
  default int weightBytes() {
    return 64;
  }
}
