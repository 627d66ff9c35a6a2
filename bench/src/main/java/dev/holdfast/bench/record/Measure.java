package dev.holdfast.bench.record;

import java.util.List;

/** What is timed. Each time is counted from, and filed under, the moment its request was due. */
public enum Measure {
  /** A hold answered 201. */
  GRANTED,
  /** A hold answered 409. */
  TAKEN,
  /** A read, a release or the second half of a double click, answered. */
  SERVED,
  /** A request that was given up. */
  UNANSWERED,
  /** A request whose 429 was taken as its answer. */
  REFUSED,
  /** Once more, each answered request whose connections never broke or timed out. */
  STAYED,
  /** An attempt that got a 429 and was repeated. */
  RETRIED_429,
  /** An attempt that got a 503 and was repeated. */
  RETRIED_503,
  /** An attempt whose connection broke or timed out. */
  RETRIED_LOST,
  /** Until the generator got round to the request. */
  OWN_LAG,
  /** Until it also had a free connection, and was sent for the first time. */
  FIRST_SEND,
  /** Until the provider had the first attempt at the hold's charge. */
  CHARGE_LAG,
  /** Until the show had the provider's verdict, at least. */
  VERDICT_LAG,
  /**
   * For a read of an account, how long the first ticket that it lacked had been paid for, at least.
   * It is filed under the moment of the read.
   */
  TICKET_LAG,
  /** From a watcher's dialing to its first map, for those that join during the run. */
  FIRST_MAP,
  /** Until a watcher had the hold, for every pair of a hold and a watcher. */
  WATCHER_LAG,
  /**
   * Not a time but a tally, filed under the moment of the answer, as are the next two. A server
   * that falls behind answers all that was due in the end, so only these show the rate that it kept
   * up.
   */
  ANSWERS,
  GRANTS,
  REFUSALS;

  /** Together, how long buyers waited. */
  public static final List<Measure> WAITS = List.of(GRANTED, TAKEN, SERVED, UNANSWERED);

  public static final List<Measure> RETRIES = List.of(RETRIED_429, RETRIED_503, RETRIED_LOST);
}
