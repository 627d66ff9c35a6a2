package dev.holdfast.runtime.work.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.queue.Lane;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A7: a node's new calls of one kind that have had no outcome yet, and how many it may have. One
 * more is taken on only if its service, at its present pace, answers all that would be ahead of it
 * within the time for which it may queue. Any thread may use it.
 *
 * <p>Answers show that pace only while calls queue, be it here or on the way. At other times they
 * show only the demand, so the pace is the most that the destination's limits allow.
 */
final class CallDebt {
  /** The account of any object that has made no call. */
  static final Account NEWCOMER = new Account();

  /** The time-out that is assumed for calls which have none, where connections are few. */
  private static final long UNTIMED_MILLIS = 1_500;

  /** A service that has answered nothing for this much longer than usual has no pace. */
  static final long SILENCE_NANOS = MILLISECONDS.toNanos(1_000);

  /** The shortest queue that counts, and the shortest time over which a pace is taken. */
  private static final long SPAN_NANOS = MILLISECONDS.toNanos(400);

  private static final int ANSWERS_AVERAGED = 64;

  private static final int OPEN_CALLS_MIN = 16_384;

  private final int ratePerSecond;
  private final Slots slots;

  /** The routes that have been seen to add to it while it was full. Only those are refused. */
  private final Set<String> routes = ConcurrentHashMap.newKeySet();

  private long latestTimeOutMillis = Lane.NEVER;
  private long fullUntilNanos;
  private int calls;
  private int sent;
  private int callers;
  private long heardAtNanos;

  /** A moving average of the time that an answer takes, and its lowest since there was no debt. */
  private long answerNanos = SPAN_NANOS / 2;

  private long bestAnswerNanos = answerNanos;

  /** Whether any answer has come since the debt last began. Failures alone begin no new one. */
  private boolean hasAnswers = true;

  /** A moving average of the part of the turns that an object has while its calls wait. */
  private double share = 1;

  /** Answers to new calls in a nanosecond. It is infinite unless calls have queued for a span. */
  private double pace = Double.POSITIVE_INFINITY;

  private long spanFromNanos;
  private double answersInSpan;

  /** The answers in the last whole second of them, and so far in the present one. */
  private volatile double answersPerSecond;

  private long secondFromNanos;
  private int answersInSecond;

  /** One activation's part. */
  static final class Account {
    private int calls;
    private int sent;
    private boolean isClosed;
  }

  CallDebt(int ratePerSecond, Slots slots, long nowNanos) {
    this.ratePerSecond = ratePerSecond;
    this.slots = slots;
    fullUntilNanos = nowNanos;
    spanFromNanos = nowNanos;
  }

  static CallDebt none() {
    return new CallDebt(1, new Slots(1, 1), 0);
  }

  /**
   * Returns for how long a call may queue: a third of its time-out, so that it is still in time if
   * the pace halves. Somebody waits for it, so that is 5 s for any from 15 s to two minutes.
   */
  private static long waitNanos(long timeOutMillis) {
    return MILLISECONDS.toNanos(Math.max(Math.min(timeOutMillis / 3, 5_000), timeOutMillis / 24));
  }

  /** Returns for how long its latest call may queue, or 0 if it has no limit. */
  synchronized long waitNanos() {
    return waitNanosOf(Lane.NEVER);
  }

  /** An object that has had no time-out yet is taken to be like the last that had one. */
  private long waitNanosOf(long timeOutMillis) {
    long millis = timeOutMillis != Lane.NEVER ? timeOutMillis : latestTimeOutMillis;
    if (millis != Lane.NEVER) {
      return Math.clamp(waitNanos(millis), 1, Long.MAX_VALUE / 4);
    }
    return slots.hasFewConnections() ? waitNanos(UNTIMED_MILLIS) : 0;
  }

  synchronized boolean admits(Account own, long timeOutMillis, long nowNanos) {
    // Objects take turns. So no other has more calls ahead than this one, but later ones pass it.
    long fair = callers * (own.calls + 1L);
    double inTurn = Math.min(sent, fair) + (own.calls - own.sent + 1) / share;
    double ahead = Math.max(Math.min(calls, fair), inTurn);
    long waitNanos = waitNanosOf(timeOutMillis);
    if (calls == 0 || waitNanos == 0 || isSilent(nowNanos)) {
      return true;
    }
    double most = Math.min((double) slots.ofOneKind() / answerNanos, ratePerSecond / 1e9);
    // A queue on the way looks like a slower service, and only so much of it is believed.
    long serviceNanos = Math.min(answerNanos, bestAnswerNanos + waitNanos / 2);
    boolean admits = ahead < Math.min(pace, most) * (waitNanos + serviceNanos);
    fullUntilNanos = admits ? fullUntilNanos : nowNanos + SPAN_NANOS / 2;
    return admits;
  }

  /** Returns whether a call of this age has a time-out that is still to come, or not long past. */
  synchronized boolean isRecent(long ageMillis) {
    return latestTimeOutMillis != Lane.NEVER && ageMillis / 2 < latestTimeOutMillis;
  }

  /**
   * Returns how many calls one object may have open, whatever became of their attempts: what its
   * service, as it last was, would answer in a third of their time-out.
   */
  long openMax(long timeOutMillis) {
    long least = Math.max(OPEN_CALLS_MIN, slots.concurrency());
    return Math.max(least, (long) (answersPerSecond * timeOutMillis / 3_000));
  }

  /** Room comes and goes with each answer, so it counts as full for a moment longer. */
  synchronized boolean isFull(long nowNanos) {
    return nowNanos - fullUntilNanos < 0;
  }

  Set<String> routes() {
    return routes;
  }

  synchronized void add(Account account, long timeOutMillis, long nowNanos) {
    latestTimeOutMillis = timeOutMillis != Lane.NEVER ? timeOutMillis : latestTimeOutMillis;
    if (account.isClosed) {
      return;
    } else if (calls++ == 0 && hasAnswers) {
      heardAtNanos = nowNanos;
      hasAnswers = false;
      forgetPace(nowNanos);
    }
    callers += account.calls++ == 0 ? 1 : 0;
  }

  synchronized void addSent(Account account, int change) {
    if (!account.isClosed) {
      sent += change;
      account.sent += change;
    }
  }

  synchronized void remove(Account account, boolean wasSent) {
    addSent(account, wasSent ? -1 : 0);
    if (!account.isClosed) {
      Invariant.check(account.calls > 0, "a call was taken off a debt twice");
      calls--;
      callers -= --account.calls == 0 ? 1 : 0;
    }
  }

  synchronized void close(Account account) {
    addSent(account, -account.sent);
    calls -= account.calls;
    callers -= account.calls > 0 ? 1 : 0;
    account.calls = 0;
    account.isClosed = true;
  }

  /** Notes any answer of this kind. So many objects have new calls that wait to be sent. */
  synchronized void onAnswer(boolean isToNewCall, long nanos, int waiting, long nowNanos) {
    boolean wasSilent = isSilent(nowNanos);
    answersInSecond++;
    if (wasSilent || nowNanos - secondFromNanos >= SILENCE_NANOS) {
      if (!wasSilent && nowNanos - heardAtNanos < SPAN_NANOS) {
        answersPerSecond = answersInSecond * 1e9 / (nowNanos - secondFromNanos);
      }
      secondFromNanos = nowNanos;
      answersInSecond = 0;
    }
    double sinceLast = hasAnswers ? (double) (nowNanos - heardAtNanos) / SPAN_NANOS : 1;
    double weight = Math.clamp(sinceLast, 1.0 / ANSWERS_AVERAGED, 1);
    heardAtNanos = nowNanos;
    share += (1.0 / Math.max(1, waiting) - share) * weight;
    answerNanos += (long) ((Math.max(1, nanos) - answerNanos) * weight);
    bestAnswerNanos = hasAnswers ? Math.min(bestAnswerNanos, answerNanos) : answerNanos;
    if (wasSilent
        || !hasAnswers
        || !(waiting > 0 || answerNanos > 2 * bestAnswerNanos + SPAN_NANOS)) {
      hasAnswers = true;
      // After a silence, calls are sent in earnest only from now on.
      forgetPace(nowNanos + (wasSilent ? nanos : 0));
      return;
    } else if (nowNanos - spanFromNanos < 0) {
      return;
    }
    // New calls could have had half of the turns that repeats got.
    answersInSpan += isToNewCall ? 1 : 0.5;
    // Answers may come in waves, one for each round trip, and a few say little.
    if (nowNanos - spanFromNanos >= Math.max(SPAN_NANOS, bestAnswerNanos)
        && answersInSpan >= ANSWERS_AVERAGED / 8) {
      double latest = answersInSpan / (nowNanos - spanFromNanos);
      pace = Double.isInfinite(pace) ? latest : (3 * pace + latest) / 4;
      spanFromNanos = nowNanos;
      answersInSpan = 0;
    }
  }

  synchronized long answerNanos() {
    return answerNanos;
  }

  synchronized void checkAtRest() {
    Invariant.check(
        calls == 0 && sent == 0 && callers == 0, "a debt of " + calls + " calls is left");
  }

  /** Under a low rate, the turns of other kinds leave gaps that are no silence. */
  private boolean isSilent(long nowNanos) {
    return nowNanos - heardAtNanos >= SILENCE_NANOS + answerNanos + 4e9 / ratePerSecond;
  }

  private void forgetPace(long untilNanos) {
    pace = Double.POSITIVE_INFINITY;
    spanFromNanos += Math.max(0, untilNanos - spanFromNanos);
    answersInSpan = 0;
  }
}
