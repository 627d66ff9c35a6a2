package dev.holdfast.runtime.work.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A7: what the answers to one kind of call show of its service. They show its pace only while calls
 * queue, be it here or on the way. At other times they show only the demand, so the pace is the
 * most that the destination's limits allow. Its {@link CallDebt} guards it.
 */
final class Pace {
  /** A service that has answered nothing for this much longer than usual has no pace. */
  static final long SILENCE_NANOS = MILLISECONDS.toNanos(1_000);

  /** The shortest queue that counts, and the shortest time over which a pace is taken. */
  static final long SPAN_NANOS = MILLISECONDS.toNanos(400);

  private static final int ANSWERS_AVERAGED = 64;

  private final int ratePerSecond;
  private long heardAtNanos;

  /** Whether any answer has come since its calls last began. Failures alone begin nothing. */
  private boolean hasAnswers = true;

  /** A moving average of the time that an answer takes, and its lowest since then. */
  private long answerNanos = SPAN_NANOS / 2;

  private long bestAnswerNanos = answerNanos;

  /** A moving average of the part of the turns that an object has while its calls wait. */
  private double share = 1;

  /** Answers in a nanosecond. It is infinite unless calls have queued for a span. */
  private double measured = Double.POSITIVE_INFINITY;

  /** The answers in the last second that had no gap. An outage leaves it as it was. */
  private volatile double lastPerSecond;

  private long secondFromNanos;
  private int answersInSecond;
  private long spanFromNanos;
  private double answersInSpan;

  Pace(int ratePerSecond, long nowNanos) {
    this.ratePerSecond = ratePerSecond;
    spanFromNanos = nowNanos;
    secondFromNanos = nowNanos;
  }

  /** Returns how many calls may be ahead of one that is to queue for no longer than this. */
  double callsWithin(long waitNanos, int slots, long nowNanos) {
    if (isSilent(nowNanos)) {
      return Double.POSITIVE_INFINITY;
    }
    double most = Math.min((double) slots / answerNanos, ratePerSecond / 1e9);
    // A queue on the way looks like a slower service, and only so much of it is believed.
    long serviceNanos = Math.min(answerNanos, bestAnswerNanos + waitNanos / 2);
    return Math.min(measured, most) * (waitNanos + serviceNanos);
  }

  long answerNanos() {
    return answerNanos;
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
    if (hasAnswers) {
      hasAnswers = false;
      heardAtNanos = nowNanos;
      forgetUntil(nowNanos);
    }
  }

  /** So many objects have new calls that are {@code waiting} to be sent. */
  void onAnswer(boolean isToNewCall, long nanos, int waiting, long nowNanos) {
    boolean wasSilent = isSilent(nowNanos);
    count(wasSilent, nowNanos);
    double sinceLast = hasAnswers ? (double) (nowNanos - heardAtNanos) / SPAN_NANOS : 1;
    double weight = Math.clamp(sinceLast, 1.0 / ANSWERS_AVERAGED, 1);
    heardAtNanos = nowNanos;
    share += (1.0 / Math.max(1, waiting) - share) * weight;
    answerNanos += (long) ((Math.max(1, nanos) - answerNanos) * weight);
    bestAnswerNanos = hasAnswers ? Math.min(bestAnswerNanos, answerNanos) : answerNanos;
    boolean callsQueue = waiting > 0 || answerNanos > 2 * bestAnswerNanos + SPAN_NANOS;
    if (wasSilent || !hasAnswers || !callsQueue) {
      hasAnswers = true;
      // After a silence, calls are sent in earnest only from now on.
      forgetUntil(nowNanos + (wasSilent ? nanos : 0));
    } else if (nowNanos - spanFromNanos >= 0) {
      // New calls could have had half of the turns that repeats got.
      measure(isToNewCall ? 1 : 0.5, nowNanos);
    }
  }

  private void count(boolean wasSilent, long nowNanos) {
    answersInSecond++;
    if (wasSilent || nowNanos - secondFromNanos >= SILENCE_NANOS) {
      if (!wasSilent && nowNanos - heardAtNanos < SPAN_NANOS) {
        lastPerSecond = answersInSecond * 1e9 / (nowNanos - secondFromNanos);
      }
      secondFromNanos = nowNanos;
      answersInSecond = 0;
    }
  }

  /** Answers may come in waves, one for each round trip, and a few say little. */
  private void measure(double answers, long nowNanos) {
    answersInSpan += answers;
    if (nowNanos - spanFromNanos >= Math.max(SPAN_NANOS, bestAnswerNanos)
        && answersInSpan >= ANSWERS_AVERAGED / 8.0) {
      double latest = answersInSpan / (nowNanos - spanFromNanos);
      measured = Double.isInfinite(measured) ? latest : (3 * measured + latest) / 4;
      spanFromNanos = nowNanos;
      answersInSpan = 0;
    }
  }

  /** Under a low rate, the turns of other kinds leave gaps that are no silence. */
  private boolean isSilent(long nowNanos) {
    return nowNanos - heardAtNanos >= SILENCE_NANOS + answerNanos + 4_000_000_000L / ratePerSecond;
  }

  private void forgetUntil(long nanos) {
    measured = Double.POSITIVE_INFINITY;
    spanFromNanos += Math.max(0, nanos - spanFromNanos);
    answersInSpan = 0;
  }
}
