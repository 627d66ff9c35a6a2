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

  /** The shortest time over which a pace is taken. */
  static final long SPAN_NANOS = MILLISECONDS.toNanos(500);

  /** No answer is late by less than this. */
  private static final long JITTER_NANOS = MILLISECONDS.toNanos(50);

  private static final int ANSWERS_AVERAGED = 64;

  /** The answers for whose time a refusal holds up new calls. So four in seven can be refused. */
  private static final double ANSWERS_PER_REFUSAL = 1.75;

  private final int ratePerSecond;
  private final long attemptNanos;
  private final Cost time = new Cost(MILLISECONDS.toNanos(200));
  private final Cost tries = new Cost(1);
  private int refusals;

  private long heardAtNanos;

  /** Whether any answer has come since its calls last began. Failures alone begin nothing. */
  private boolean hasAnswers = true;

  /** A moving average of the part of the turns that an object has while its calls wait. */
  private double share = 1;

  /** The answers of late, of which those to repeats count half, as they took a new call's turn. */
  private double answers;

  private volatile double perSecond;

  /** When the last to leave of all the answered attempts left. */
  private long frontNanos;

  /** When no more calls were open than prompt answers explain. */
  private long calmAtNanos;

  private boolean callsQueue;
  private boolean answersAreLate;
  private long repeatTakenAtNanos;
  private long refusingUntilNanos;

  /**
   * An attempt that has been answered.
   *
   * @param ahead how many of its kind were under way as it left
   */
  record Sample(boolean isNew, boolean isRepeat, long leftAtNanos, int ahead) {}

  Pace(Destination destination, long nowNanos) {
    ratePerSecond = destination.ratePerSecond();
    attemptNanos = destination.timeout().toNanos();
    frontNanos = nowNanos;
    refusingUntilNanos = nowNanos;
    repeatTakenAtNanos = nowNanos - SILENCE_NANOS;
  }

  /** Returns how many calls may be ahead of one that is to queue for no longer than this. */
  double callsWithin(long waitNanos, int slots, long nowNanos) {
    if (isSilent(nowNanos)) {
      return Double.POSITIVE_INFINITY;
    }
    double most = Math.min(slots / time.usual(), ratePerSecond / 1e9);
    long refusingNanos = Math.max(0, refusingUntilNanos - nowNanos);
    double pace = callsQueue || refusingNanos > 0 ? Math.min(perSecond / 1e9, most) : most;
    pace = callsQueue && answersAreLate ? Math.min(pace, time.pace()) : pace;
    return pace * (waitNanos + withoutQueueNanos(waitNanos) - refusingNanos);
  }

  /** Returns whether so many repeats would take much of a new call's time in a queue on the way. */
  boolean isCrowdedBy(int repeats, long waitNanos, long nowNanos) {
    return callsQueue
        && answersAreLate
        && repeats > perSecond / 1e9 * withoutQueueNanos(waitNanos / 2)
        && !isSilent(nowNanos);
  }

  /** Of a slowing that may be a queue, only half of a call's allowed wait is believed. */
  private double withoutQueueNanos(long waitNanos) {
    return Math.max(time.own(), Math.min(time.usual(), time.best() + waitNanos / 2.0));
  }

  boolean isRefusing(long nowNanos) {
    return refusingUntilNanos - nowNanos > 0;
  }

  long answerNanos() {
    return (long) time.usual();
  }

  /** For any thread. An outage leaves it as it was. */
  double perSecond() {
    return perSecond;
  }

  double share() {
    return share;
  }

  /** A new call is made while no other lacks an outcome. */
  void onFirstCall(long nowNanos) {
    if (hasAnswers && (isSilent(nowNanos) || !(callsQueue || isRefusing(nowNanos)))) {
      hasAnswers = false;
      callsQueue = false;
      heardAtNanos = nowNanos;
      calmAtNanos = nowNanos;
    }
  }

  /** So many objects have new calls that are {@code waiting} to be sent. */
  void onAnswer(Sample it, int open, int waiting, long nowNanos) {
    boolean wasSilent = isSilent(nowNanos);
    double spanNanos = Math.max(SPAN_NANOS, time.own() / 2);
    double spans = Math.min(1, (nowNanos - heardAtNanos) / spanNanos);
    answers = answers * (1 - spans / (1 + spans / 2)) + (it.isNew ? 1 : 0.5);
    perSecond = answers * 1e9 / spanNanos;
    heardAtNanos = nowNanos;

    double weight = hasAnswers ? Math.clamp(spans, 1.0 / ANSWERS_AVERAGED, 0.25) : 1;
    share += (1.0 / Math.max(1, waiting) - share) * weight;
    boolean wasSwamped = isSwamped();
    time.add(Math.max(1, nowNanos - it.leftAtNanos), it.ahead, perSecond / 1e9, weight);
    tries.add(1 + refusals, (1 + refusals) * perSecond, perSecond, Math.clamp(spans / 2, 1e-4, 1.0 / 32));
    refusals = 0;
    hasAnswers = true;
    frontNanos += Math.max(0, it.leftAtNanos - frontNanos);
    repeatTakenAtNanos = it.isRepeat ? nowNanos : repeatTakenAtNanos;

    // Until the answers to a crowd's first calls are overdue, the pace is that of the time before.
    double dueNanos = 2 * time.best() + JITTER_NANOS;
    if (wasSilent) {
      // Calls are sent in earnest only from now on.
      calmAtNanos = nowNanos + (nowNanos - it.leftAtNanos);
    } else if (open <= 1 + perSecond / 1e9 * dueNanos) {
      calmAtNanos = nowNanos;
    }
    answersAreLate =
        nowNanos - frontNanos > dueNanos - time.best() / 2
            || time.usual() > dueNanos + SPAN_NANOS;
    callsQueue = nowNanos - calmAtNanos >= dueNanos && (waiting > 0 || answersAreLate);
    refusingUntilNanos = wasSwamped && !isSwamped() ? nowNanos : refusingUntilNanos;
  }

  /** A service that turns a new call away, and takes others when they are repeated, is full. */
  void onRefusal(boolean isNew, long waitNanos, long nowNanos) {
    if (nowNanos - repeatTakenAtNanos < SILENCE_NANOS) {
      refusals++;
      if (isNew && refusingUntilNanos - nowNanos < waitNanos + SPAN_NANOS) {
        addWork(Math.min(ANSWERS_PER_REFUSAL, 0.8 / (1 - 1 / tries.own())), nowNanos);
      }
    }
  }

  /** A queue that has outgrown the attempts' time-out still has those that were given up. */
  void onTimeOut(long nowNanos) {
    if (isSwamped() && !isSilent(nowNanos)) {
      addWork(1, nowNanos);
    }
  }

  private void addWork(double calls, long nowNanos) {
    long nanos = (long) (calls * 1e9 / perSecond);
    refusingUntilNanos = nowNanos + Math.max(0, refusingUntilNanos - nowNanos) + nanos;
  }

  private boolean isSwamped() {
    return callsQueue && time.usual() - time.best() > attemptNanos / 2.0;
  }

  /** Under a low rate, the turns of other kinds leave gaps that are no silence. */
  private boolean isSilent(long nowNanos) {
    long sinceNanos = isSwamped() && refusingUntilNanos - heardAtNanos > 0 ? refusingUntilNanos : heardAtNanos;
    return nowNanos - sinceNanos >= SILENCE_NANOS + time.usual() + 4e9 / ratePerSecond;
  }
}
