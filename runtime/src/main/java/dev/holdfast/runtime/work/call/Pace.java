package dev.holdfast.runtime.work.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.holdfast.api.Destination;

/**
 * A7: what the answers to one kind of call show of its service. They show its pace only while calls
 * queue, be it here, on the way, or between refusals. At other times they show only the demand, so
 * the pace is the most that the destination's limits allow. Its {@link CallDebt} guards it.
 */
final class Pace {
  /** A service that has answered nothing for this much longer than usual has no pace. */
  static final long SILENCE_NANOS = MILLISECONDS.toNanos(1_000);

  /** The shortest time over which answers are averaged. */
  private static final long SPAN_NANOS = MILLISECONDS.toNanos(500);

  /** No answer is late by less than this. */
  private static final long JITTER_NANOS = MILLISECONDS.toNanos(50);

  private static final int ANSWERS_AVERAGED = 64;

  /** So four attempts in seven are refused, and about one call in a hundred for ten seconds. */
  private static final double ANSWERS_PER_REFUSAL_MAX = 1.75;

  /**
   * A repeat's answer counts as half of one, so at a half no part of refusals would be too many.
   */
  private static final double ANSWERS_PER_REFUSAL_MIN = 0.6;

  private final int ratePerSecond;
  private final long attemptNanos;
  private final AnswerTime time = new AnswerTime(MILLISECONDS.toNanos(200));

  /** A queue that has just emptied, as after a stall, must not let the whole crowd in again. */
  private final Shortage shortage;

  private long heardAtNanos;

  /** Whether any answer has come since its calls last began. Failures alone begin nothing. */
  private boolean hasAnswers = true;

  /** A moving average of the part of the turns that an object has while its calls wait. */
  private double share = 1;

  /** The answers of late in a nanosecond. */
  private double measured;

  /** The same over eight spans, or the latest if that is more. An outage's end hardly moves it. */
  private volatile double lastPerSecond;

  private double lasting;

  /** When the last to leave of all the answered attempts left. */
  private long frontNanos;

  /** When no more calls were open than prompt answers explain. */
  private long calmAtNanos;

  private boolean callsQueue;
  private boolean hasQueueOnTheWay;
  private long newTakenAtNanos;
  private long repeatTakenAtNanos;

  /** When the service will have worked off the attempts that have failed for want of room. */
  private long busyUntilNanos;

  // The work that a refusal stands for, and the pace and time at which that was last weighed.
  private double answersPerRefusal = ANSWERS_PER_REFUSAL_MAX;
  private double weighedPace;
  private long weighedAtNanos;

  /**
   * An attempt that has been answered.
   *
   * @param ahead how many of its kind were under way as it started, with itself
   * @param nanos the time since then, with any wait for a connection
   * @param lagNanos for how long the node may have left its answer unread
   */
  record Sample(
      boolean isNew, boolean isRepeat, int ahead, long nanos, long leftAtNanos, long lagNanos) {}

  Pace(Destination destination, long nowNanos) {
    ratePerSecond = destination.ratePerSecond();
    attemptNanos = destination.timeout().toNanos();
    frontNanos = nowNanos;
    busyUntilNanos = nowNanos;
    shortage = new Shortage(nowNanos);
    newTakenAtNanos = nowNanos - SILENCE_NANOS;
    repeatTakenAtNanos = newTakenAtNanos;
  }

  /** Returns how many calls may be ahead of one that is to queue for no longer than this. */
  double callsWithin(long waitNanos, int slots, long nowNanos) {
    if (isSilent(nowNanos)) {
      return Double.POSITIVE_INFINITY;
    }
    double serviceNanos = time.withoutQueue(waitNanos);
    double most = Math.min(slots / time.usual(), ratePerSecond / 1e9) * (waitNanos + serviceNanos);
    if (!showsPace(nowNanos)) {
      return most;
    }
    double pace = isSlow() ? Math.min(measured, time.paceOfQueue()) : measured;
    // A shorter queue is lost in the noise.
    long leftNanos = Math.max(waitNanos, SPAN_NANOS) - busyNanos(nowNanos);
    return Math.min(most, pace * (leftNanos + serviceNanos));
  }

  /** Returns whether so many repeats would take much of a new call's time in a queue on the way. */
  boolean isCrowdedBy(int repeats, long waitNanos, long nowNanos) {
    return hasQueueOnTheWay
        && repeats > measured * time.withoutQueue(waitNanos / 2)
        && !isSilent(nowNanos);
  }

  /** Returns whether calls queue where objects take no turns. */
  boolean hasQueueBeyond(long nowNanos) {
    return hasQueueOnTheWay || isBusy(nowNanos);
  }

  /** Otherwise a lone call is always taken on, since only its answer can show a change. */
  boolean isRefusing(long nowNanos) {
    return isBusy(nowNanos) && !isSwamped();
  }

  boolean takesRepeats(long nowNanos) {
    return nowNanos - repeatTakenAtNanos < SILENCE_NANOS;
  }

  /** A call had no room. */
  void onFull(long nowNanos) {
    if (callsQueue) {
      shortage.onNoRoom(nowNanos);
    }
  }

  long answerNanos() {
    return (long) time.usual();
  }

  /** For any thread. */
  double lastPerSecond() {
    return lastPerSecond;
  }

  double share() {
    return share;
  }

  /** A new call is made while no other lacks an outcome. */
  void onFirstCall(long nowNanos) {
    if (hasAnswers && (isSilent(nowNanos) || !showsPace(nowNanos))) {
      hasAnswers = false;
      hasQueueOnTheWay = false;
      callsQueue = false;
      heardAtNanos = nowNanos;
      calmAtNanos = nowNanos;
    }
  }

  /** So many calls are {@code open}, and so many objects have new ones {@code waiting} to leave. */
  void onAnswer(Sample it, int open, int waiting, long nowNanos) {
    boolean wasSilent = isSilent(nowNanos);
    boolean wasSwamped = isSwamped();
    long nanos = Math.max(1, it.nanos);
    long gapNanos = nowNanos - heardAtNanos;
    double spanNanos = spanNanos();
    double spans = Math.min(1, gapNanos / spanNanos);
    // New calls could have had half of the turns that repeats got.
    measured = measuredAt(nowNanos) + (it.isNew ? 1 : 0.5) / spanNanos;
    lasting += (measured - lasting) * spans / 8;
    lastPerSecond = Math.max(measured, lasting) * 1e9;
    double weight = hasAnswers ? Math.clamp(spans, 1.0 / ANSWERS_AVERAGED, 0.25) : 1;
    share += (1.0 / Math.max(1, waiting) - share) / Math.max(1, measured * spanNanos);
    time.add(nanos, it.ahead, measured, weight);
    hasAnswers = true;
    heardAtNanos = nowNanos;
    frontNanos += Math.max(0, it.leftAtNanos - frontNanos);
    newTakenAtNanos = it.isNew ? nowNanos : newTakenAtNanos;
    repeatTakenAtNanos = it.isRepeat ? nowNanos : repeatTakenAtNanos;

    // Until the answers to a crowd's first calls are overdue, the pace is that of the time before.
    double overdueNanos = 2 * time.best() + JITTER_NANOS;
    if (wasSilent || open <= 1 + measured * overdueNanos) {
      // After a silence, calls are sent in earnest only from now on.
      calmAtNanos = nowNanos + (wasSilent ? nanos : 0);
    } else {
      // The node itself may have stood still, and the crowd with it.
      calmAtNanos += Math.max(0, gapNanos - (long) (overdueNanos / 2));
    }
    // In a queue no answer is prompt. On a link that drops packets some are, so that takes longer.
    double behindNanos = nowNanos - calmAtNanos - overdueNanos;
    boolean isNonePrompt = nowNanos - it.lagNanos - frontNanos > 1.5 * time.best() + JITTER_NANOS;
    hasQueueOnTheWay =
        behindNanos >= SPAN_NANOS ? isNonePrompt || isSlow() : behindNanos >= 0 && isNonePrompt;
    callsQueue = hasQueueOnTheWay || (behindNanos >= SPAN_NANOS && waiting > 0);
    busyUntilNanos = wasSwamped && !isSwamped() ? nowNanos : busyUntilNanos;
  }

  /**
   * A service that turns some new calls away, and takes others at once or when they are repeated,
   * is full. One that takes only repeats may just need time for each, and one that takes only new
   * calls has something against the rest.
   */
  void onRefusal(long waitNanos, boolean limitsWrites, long nowNanos) {
    if (!takesRepeats(nowNanos)
        || (nowNanos - newTakenAtNanos >= SILENCE_NANOS && !isBusy(nowNanos))) {
      return;
    }
    if (nowNanos - busyUntilNanos > 5 * SILENCE_NANOS) {
      answersPerRefusal = ANSWERS_PER_REFUSAL_MAX;
    }
    if (!limitsWrites) {
      weighedAtNanos = nowNanos;
      weighedPace = measured;
    } else if (nowNanos - weighedAtNanos >= SILENCE_NANOS) {
      // A full service keeps its pace while calls are kept from it. Any other's follows the calls.
      boolean isSteady = Math.abs(measured - weighedPace) < measured / 4;
      busyUntilNanos -= measured < weighedPace / 2 ? busyNanos(nowNanos) / 2 : 0;
      answersPerRefusal =
          Math.clamp(
              answersPerRefusal * (isSteady ? 2 : 0.5),
              ANSWERS_PER_REFUSAL_MIN,
              ANSWERS_PER_REFUSAL_MAX);
      weighedAtNanos = nowNanos;
      weighedPace = measured;
    }
    if (busyNanos(nowNanos) < waitNanos + SPAN_NANOS) {
      // The first few answers show too low a pace, so a lone refusal must hold up nothing.
      addWork(Math.min(answersPerRefusal, measured * SPAN_NANOS / 2), nowNanos);
    }
  }

  /** A queue that has outgrown the attempts' time-out still has those that were given up. */
  void onTimeOut(long nowNanos) {
    if (isSwamped() && !isSilent(nowNanos)) {
      addWork(1, nowNanos);
    }
  }

  private void addWork(double answers, long nowNanos) {
    busyUntilNanos = nowNanos + busyNanos(nowNanos) + (long) (answers / measuredAt(nowNanos));
  }

  /** A service that counts its limit by the second answers in bursts, and refuses between them. */
  private double measuredAt(long nowNanos) {
    double spans = Math.min(1, (nowNanos - heardAtNanos) / spanNanos());
    return measured * (2 - spans) / (2 + spans);
  }

  private double spanNanos() {
    return Math.max((double) SPAN_NANOS, time.usual() / 3);
  }

  private long busyNanos(long nowNanos) {
    return Math.max(0, busyUntilNanos - nowNanos);
  }

  private boolean isBusy(long nowNanos) {
    return busyNanos(nowNanos) > SPAN_NANOS / 2;
  }

  private boolean showsPace(long nowNanos) {
    return callsQueue || isBusy(nowNanos) || shortage.lasts(nowNanos);
  }

  private boolean isSlow() {
    return time.usual() > 2 * time.best() + SPAN_NANOS;
  }

  private boolean isSwamped() {
    return hasQueueOnTheWay && time.usual() - time.best() > attemptNanos / 2.0;
  }

  /**
   * Under a low rate, the turns of other kinds leave gaps that are no silence. Nor is it silence
   * while a service answers attempts that have been given up.
   */
  private boolean isSilent(long nowNanos) {
    double quietNanos = SILENCE_NANOS + time.usual() + 4e9 / ratePerSecond;
    return nowNanos - heardAtNanos >= quietNanos
        && !(isSwamped() && nowNanos - busyUntilNanos < quietNanos);
  }
}
