package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.port.Refusal;

/**
 * An event from outside the object's shard. Unlike a timer or the answer to a call it may be
 * refused, and someone is waiting to hear what became of it.
 */
public interface ExternalEvent extends Event {
  /** Called on the loop in place of a turn. */
  void refused(Refusal reason);

  /**
   * Called on the loop as it arrives at an object whose worker is behind. It may do a few
   * microseconds of its turn's work: such as needs none of the object's state or code.
   */
  default void prepare() {}

  /** Returns whether its sender has ceased to wait. The worker asks, just before the turn. */
  default boolean isCancelled() {
    return false;
  }

  /**
   * Returns whether this passes the object's queue, and is refused only for want of memory. Its
   * senders must themselves keep such arrivals few.
   */
  default boolean isUrgent() {
    return false;
  }

  /** Returns whether this changes nothing, and so need not wait for a replica as writes do. */
  default boolean isRead() {
    return false;
  }

  /** Returns roughly how much memory this keeps alive while it waits. */
  int weightBytes();
}
