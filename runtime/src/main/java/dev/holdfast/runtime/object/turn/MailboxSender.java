package dev.holdfast.runtime.object.turn;

import java.util.List;

/**
 * The way into one activation's mailbox from any thread, without crossing the loop. The sender
 * bounds how many events wait. If the activation has ended, they are {@linkplain Event#abandoned
 * abandoned}.
 */
public interface MailboxSender {
  /** Adds events. They run in order, and all {@linkplain Event#canWait can wait} for arrivals. */
  void postAll(List<? extends Event> events);

  /** Returns whether the activation has been evicted, given up or fenced. */
  boolean isOver();

  /** Adds one event. */
  default void post(Event event) {
    postAll(List.of(event));
  }

  /** Has a worker ask the {@link InternalEventSource} for its next event. */
  default void wake() {
    postAll(List.of());
  }
}
