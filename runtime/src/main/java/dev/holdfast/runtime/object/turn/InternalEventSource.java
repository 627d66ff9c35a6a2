package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.port.ObjectAddress;
import org.jspecify.annotations.Nullable;

/**
 * The source of an activation's internal events, such as its timers and retries. It lives as long
 * as the activation, and so outlives the author's instances. Only the activation's worker calls it,
 * and no method may run the application's code.
 */
public interface InternalEventSource {
  /** Has no events. */
  InternalEventSource NONE = new InternalEventSource() {};

  /** Makes the event sources of one shard's activations, and hears of their ends. */
  @FunctionalInterface
  interface Keeper {
    /** Called on the worker before the first turn. The object's state may be read. */
    InternalEventSource create(Turn turn, MailboxSender mailboxSender);

    /** Called on the loop when an activation that was not pinned leaves memory. */
    default void evicted(ObjectAddress object) {}

    /** E5: called on the loop when a stuck turn is given up, and its activation with it. */
    default void givenUp(ObjectAddress object) {}
  }

  /**
   * Returns the next event that was due by then, if any. The object's state may be read. Exactly
   * one turn is committed for the event before this is asked again.
   */
  default @Nullable Event next(long dueByMillis) {
    return null;
  }

  /** Like {@link #next}, but only for the object's timers. */
  default @Nullable Event nextTimer(long dueByMillis) {
    return null;
  }

  /** A3: returns the time from which arrivals must wait for the next post or wake-up. */
  default long holdsBackFromMillis() {
    return Long.MAX_VALUE;
  }

  /** A7: returns whether an arrival that may write must wait on, for the next post or wake-up. */
  default boolean holdsBackWrites(long waitedMillis) {
    return false;
  }

  /** Tells it the time before each turn is chosen, so that it need not read the clock. */
  default void setNanos(long nowNanos) {}

  /** The turn of this event begins. */
  default void begin(Event event) {}

  /** E1: makes the last writes of a turn. The turn may yet be undone. */
  default void beforeCommit() {}

  /** E3: the turn's writes stand, so fields may now follow them. */
  default void committed() {}

  /** The turn's writes so far are undone. The turn may go on, and commit others. */
  default void undone() {}

  /** Returns whether the activation must stay in memory. It is asked for each batch. */
  default boolean isPinned() {
    return false;
  }
}
