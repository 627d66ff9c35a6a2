package dev.holdfast.api;

import java.time.Duration;
import java.util.List;

/**
 * A family of named, durable timers that share a handler. An object may have millions.
 *
 * <p>A timer fires exactly once, as a turn, and never early by its owner's clock. It fires whether
 * or not the object is in memory, and after any change of owner. If the handler throws, the timer
 * stays set and is tried again, with back-off. After eight failures it is <em>parked</em> until an
 * operator retries or drops it, or the object sets or cancels it. Until it is parked it counts as
 * late, so requests wait for it. The tries take 13 s, or under one while the object has a parked
 * timer.
 *
 * <p>A timer may be the time-out of {@linkplain Calls calls}, which it is said to <em>guard</em>.
 * It never passes an answer that came in time, so <b>it does not fire while a call that it guards
 * is in doubt.</b> A call is in doubt once its answer may have been missed: it has outlived its
 * owner, its node stood still or its connection broke during an attempt, or an answer came and
 * could not be handled. A refusal by status, a failure to connect and silence cause no doubt. Doubt
 * has no time limit. It lasts until an answer has been handled, or the call expires, is cancelled
 * or is ended by an operator. While a guarded attempt is under way, a timer also waits for an
 * answer in transit, so it and the object's later timers can be 950 ms late, and later by as long
 * as the node's own stalls keep answers from it.
 *
 * <p>A timer that waits for a call in doubt delays no request and no other timer. A request never
 * passes any other timer that was over 900 ms late when the request came.
 */
public interface Timers {
  /**
   * Sets the timer called {@code name} to fire {@code delay} after {@link Context#now}, in place of
   * any timer of that name. A name may have 1,024 bytes in UTF-8.
   *
   * <p>The timer guards all the calls that its object makes before the timer's time. But if it
   * replaces a timer that was given a list of calls, it keeps that list. A timer that has fired is
   * no longer there to be replaced, even within its own handler.
   */
  void set(String name, Duration delay);

  /**
   * Like {@link #set(String, Duration)}, for a timer that guards only the given calls.
   *
   * @param guarded up to 1,000 of this object's calls. Give none for a timer that is no call's
   *     time-out, such as a periodic tick.
   */
  void set(String name, Duration delay, List<Call> guarded);

  /** Makes sure that the timer called {@code name} does not fire, even if it is already due. */
  void cancel(String name);
}
