package dev.holdfast.runtime.queue;

import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.port.ObjectAddress;
import org.jspecify.annotations.Nullable;

/** Turns the rows of one {@link Lane} into events, for one activation. Only its worker calls it. */
public interface QueueConsumer {
  /** Makes the consumers of one {@link Lane.Kind}, for one shard. Any thread may call it. */
  interface Factory {
    /** Returns the send budget of a lane. It must be the same each time. */
    SendBudget sendBudgetOf(ObjectAddress object, Lane lane);

    /** Makes the consumer of a lane, which may not read or write yet. */
    QueueConsumer open(ObjectQueues queues, Lane lane, SendBudget sendBudget);

    /** As a consumer's, for an object that has none of these. It must open the one that says so. */
    default boolean holdsBackWrites(ObjectQueues queues, long waitedMillis) {
      return false;
    }
  }

  /**
   * Returns the lane's next event, as {@link InternalEventSource#next} does. It must be cheap if it
   * has none.
   */
  @Nullable Event next(long dueByMillis);

  /**
   * Returns a time before which the lane has no event, even if its send budget has room. That is
   * {@link Lane#NEVER} if it waits for an event that will be posted. It may not read or write,
   * since the loop asks too as it evicts the activation.
   */
  long dueMillis(long nowMillis);

  /** Returns how many events it may have in a row while other lanes have some. */
  default int eventsInARow() {
    return 1;
  }

  /** As {@link InternalEventSource#holdsBackFromMillis}. */
  default long holdsBackFromMillis() {
    return Lane.NEVER;
  }

  /** Returns what timers see of its items, or null if they cannot guard them. */
  default @Nullable Guarded guarded() {
    return null;
  }

  /**
   * As {@link InternalEventSource#holdsBackWrites}. While so, {@link #dueMillis} must have it
   * woken.
   */
  default boolean holdsBackWrites(long nowMillis, long waitedMillis) {
    return false;
  }

  /** For any thread: its activation has ended. */
  default void close() {}

  /** Makes its last changes in a turn. */
  default void beforeCommit() {}

  /** Returns whether its activation must stay in memory, even with nothing handed over. */
  default boolean awaitsNews() {
    return false;
  }
}
