package dev.holdfast.runtime.turn;

import java.util.List;

/**
 * The way into one activation's mailbox from any thread, without crossing the loop. The sender
 * bounds how many events wait. If the activation has ended, they are {@linkplain Event#abandoned
 * abandoned}.
 */
public interface Postbox {
  /** Adds events. They run in order, and all {@linkplain Event#canWait can wait} for arrivals. */
  void postAll(List<? extends Event> events);

  /** Returns whether the activation has been evicted, given up or fenced. */
  boolean isOver();

  /** Returns for how long in all the object has had work, whether or not that had a core. */
  long busyNanos(long nowNanos);

  /** Adds one event. */
  default void post(Event event) {
    postAll(List.of(event));
  }

  /** Has a worker ask the {@link Companion} for its next event. */
  default void wake() {
    postAll(List.of());
  }

  /**
   * Reports that the object's calls queue up, though their service takes them as fast as it may.
   */
  void onCongestion(long nowNanos);
}
