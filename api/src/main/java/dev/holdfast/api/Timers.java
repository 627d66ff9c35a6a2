package dev.holdfast.api;

import java.time.Duration;

/**
 * A family of named, durable timers that share a handler. An object may have millions.
 *
 * <p>A timer fires exactly once, as a turn, and never early by its owner's clock. It fires whether
 * or not the object is in memory, and after any change of owner. If the handler throws, the timer
 * stays set and is tried again, with back-off. After eight failures it is <em>parked</em> until an
 * operator retries or drops it, or the object sets or cancels it.
 *
 * <p>A timer may be the time-out of a {@linkplain Calls call}. It does not pass an answer that has
 * come. After a change of owner or a stall it also waits for the object's open calls to be answered
 * again: for most of a second, or for as long as it takes to repeat a backlog of calls. It waits,
 * too, while it or an answer needs another jar. A request never passes a timer that was over 900 ms
 * late when the request came.
 */
public interface Timers {
  /**
   * Sets the timer called {@code name} to fire {@code delay} after {@link Context#now}, in place of
   * any timer of that name. A name may have 1,024 bytes in UTF-8.
   */
  void set(String name, Duration delay);

  /** Makes sure that the timer called {@code name} does not fire, even if it is already due. */
  void cancel(String name);
}
