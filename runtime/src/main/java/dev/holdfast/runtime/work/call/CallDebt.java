package dev.holdfast.runtime.work.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.holdfast.api.Destination;
import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.queue.Lane;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A7: a node's new calls of one kind that have had no outcome yet, and how many it may have. One
 * more is taken on only if its service, at its {@link Pace}, answers all that would be ahead of it
 * within the time for which it may queue. Any thread may use it.
 */
final class CallDebt {
  /** The account of any object that has made no call. */
  private static final Account NEWCOMER = new Account();

  /** The time-out that is assumed for calls which have none, where connections are few. */
  private static final long UNTIMED_MILLIS = 1_500;

  private static final int OPEN_CALLS_MIN = 16_384;

  /** An author who declares a far larger backlog wants calls to gather, and gets this part. */
  private static final int BACKLOG_PART = 512;

  /** At a full service, so many of one object's calls in a row may be refused like any other's. */
  private static final int REFUSALS_BY_CHANCE = 16;

  private static final int PAUSES_PER_TIME_OUT = 24;

  // While room is ample, so many questions within so long get the same answer.
  private static final int AMPLE_ANSWERS = 32;
  private static final long AMPLE_NANOS = MILLISECONDS.toNanos(2);

  private final long attemptNanos;
  private final int openCallsMin;
  private final Pace pace;
  private final Slots slots;
  private final Shortage shortage;

  /** The routes that have been seen to add to it. Only those are refused. */
  private final Set<String> routes = ConcurrentHashMap.newKeySet();

  // The shortest time-out of late, and when a call last had it.
  private long timeOutMillis = Lane.NEVER;
  private long timeOutAtNanos;

  private int calls;
  private int sent;
  private int callers;

  /** One activation's part. */
  static final class Account {
    private int calls;
    private int sent;
    private boolean isClosed;

    // How many of its new calls have been refused with no answer between, and since when.
    private long refusals;
    private long refusedSinceNanos;

    // For the object's worker.
    private int answersLeft;
    private long askedAtNanos;
  }

  CallDebt(Destination destination, Slots slots, long nowNanos) {
    pace = new Pace(destination, nowNanos);
    attemptNanos = destination.timeout().toNanos();
    openCallsMin =
        Math.max(
            Math.max(OPEN_CALLS_MIN, destination.concurrency()),
            destination.backlog() / BACKLOG_PART);
    this.slots = slots;
    shortage = new Shortage(nowNanos);
  }

  static CallDebt none() {
    var nowhere = Destination.at("nowhere", URI.create("http://nowhere"));
    return new CallDebt(nowhere, new Slots(nowhere), 0);
  }

  /**
   * Returns for how long a call may queue: a third of its time-out, so that it is still in time if
   * the pace halves. Somebody waits for it, so that is 5 s for any from 15 s to two minutes.
   */
  private static long waitNanos(long timeOutMillis) {
    long millis = Math.max(Math.min(timeOutMillis / 3, 5_000), timeOutMillis / 24);
    return Math.clamp(MILLISECONDS.toNanos(millis), 1, Long.MAX_VALUE / 4);
  }

  /** Returns for how long a call of an unknown time-out may queue, or 0 if there is no limit. */
  synchronized long waitNanos() {
    if (timeOutMillis != Lane.NEVER) {
      return waitNanos(Math.max(timeOutMillis, UNTIMED_MILLIS));
    }
    return slots.hasFewConnections() ? waitNanos(UNTIMED_MILLIS) : 0;
  }

  /** For the account's object, which takes the lock only now and then while room is ample. */
  boolean admits(Account own, long ownTimeOutMillis, long nowNanos) {
    if (own.answersLeft > 0 && nowNanos - own.askedAtNanos < AMPLE_NANOS) {
      own.answersLeft--;
      return true;
    }
    double room = room(own, ownTimeOutMillis, nowNanos);
    own.answersLeft = (int) Math.min(AMPLE_ANSWERS, room / AMPLE_ANSWERS);
    own.askedAtNanos = nowNanos;
    return room > 0;
  }

  /** For any object that has made no call. */
  boolean admitsNewcomer(long nowNanos) {
    return room(NEWCOMER, Lane.NEVER, nowNanos) > 0;
  }

  private synchronized double room(Account own, long ownTimeOutMillis, long nowNanos) {
    long waitNanos = ownTimeOutMillis == Lane.NEVER ? waitNanos() : waitNanos(ownTimeOutMillis);
    if (waitNanos == 0) {
      return Double.POSITIVE_INFINITY;
    } else if (calls == 0 && !pace.isRefusing(nowNanos)) {
      return 1;
    } else if (pace.hasQueueBeyond(nowNanos) && timeOutMillis != Lane.NEVER) {
      // Nobody takes turns beyond this node, and an attempt has a time-out too.
      waitNanos = Math.min(Math.min(waitNanos, waitNanos()), attemptNanos / 2);
    }
    // Objects take turns. So no other has more calls ahead than this one, but later ones pass it.
    long fair = callers * (own.calls + 1L);
    double inTurn = Math.min(sent, fair) + (own.calls - own.sent + 1) / pace.share();
    double ahead = Math.max((double) Math.min(calls, fair), inTurn);
    double room = pace.callsWithin(waitNanos, slots.ofOneKind(), nowNanos) - ahead;
    if (room <= 0) {
      shortage.onNoRoom(nowNanos);
      pace.onFull(nowNanos);
    }
    return room;
  }

  /** Returns whether a call of this age has a time-out that is still to come, or not long past. */
  synchronized boolean isRecent(long ageMillis) {
    return timeOutMillis != Lane.NEVER && ageMillis / 2 < timeOutMillis;
  }

  synchronized boolean isInTime(long ageMillis, long ownTimeOutMillis) {
    long millis = orKinds(ownTimeOutMillis);
    return millis <= CallRoom.NEAR_MILLIS_MAX
        && ageMillis + 1.5 * pace.answerNanos() / 1e6 < millis;
  }

  /**
   * Returns the longest back-off of a call. While its service takes repeats, each attempt is a
   * chance. With the usual ones it would have too few, and lose its turn to ever newer calls.
   */
  synchronized long pauseMillisMax(long ageMillis, long ownTimeOutMillis, long nowNanos) {
    return pace.takesRepeats(nowNanos) && isInTime(ageMillis, ownTimeOutMillis)
        ? orKinds(ownTimeOutMillis) / PAUSES_PER_TIME_OUT
        : Long.MAX_VALUE;
  }

  /** An object that has just been loaded knows no time-out, and goes by its kind's. */
  private long orKinds(long ownTimeOutMillis) {
    return ownTimeOutMillis == Lane.NEVER ? timeOutMillis : ownTimeOutMillis;
  }

  /**
   * Returns how many calls one object may have open, whatever became of their attempts: what its
   * service, as it last was, would answer in a third of their time-out.
   */
  long openMax(long timeOutMillis) {
    return Math.max(openCallsMin, (long) (pace.lastPerSecond() * timeOutMillis / 3_000));
  }

  synchronized boolean isFull(long nowNanos) {
    return shortage.isFelt(nowNanos);
  }

  synchronized boolean isNewlyFull(long nowNanos) {
    return shortage.isNew(nowNanos);
  }

  Slots slots() {
    return slots;
  }

  Set<String> routes() {
    return routes;
  }

  synchronized void add(Account account, long ownTimeOutMillis, long nowNanos) {
    if (ownTimeOutMillis != Lane.NEVER
        && (ownTimeOutMillis <= timeOutMillis || nowNanos - timeOutAtNanos > attemptNanos)) {
      timeOutMillis = ownTimeOutMillis;
      timeOutAtNanos = nowNanos;
    }
    if (account.isClosed) {
      return;
    } else if (calls++ == 0) {
      pace.onFirstCall(nowNanos);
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

  synchronized void onAnswer(
      Account account, Pace.Sample answer, int underWay, int waiting, long nowNanos) {
    account.refusals = 0;
    pace.onAnswer(answer, underWay + calls - sent, waiting, nowNanos);
  }

  /**
   * The first attempt of a call was turned away. A service that goes on refusing all of one
   * object's calls has something against that object, and may have room for the others'.
   */
  synchronized void onRefusal(Account account, long nowNanos) {
    account.refusedSinceNanos = account.refusals++ > 0 ? account.refusedSinceNanos : nowNanos;
    if (account.refusals <= REFUSALS_BY_CHANCE
        || nowNanos - account.refusedSinceNanos < Pace.SILENCE_NANOS) {
      pace.onRefusal(waitNanos(), shortage.isFelt(nowNanos), nowNanos);
    }
  }

  synchronized void onTimeOut(long nowNanos) {
    pace.onTimeOut(nowNanos);
  }

  /** Returns whether so many repeats under way would make new calls late. */
  synchronized boolean isCrowdedBy(int repeats, long nowNanos) {
    return timeOutMillis != Lane.NEVER
        && pace.isCrowdedBy(repeats, Math.min(waitNanos(), attemptNanos / 2), nowNanos);
  }

  synchronized long answerNanos() {
    return pace.answerNanos();
  }

  synchronized void checkAtRest() {
    Invariant.check(
        calls == 0 && sent == 0 && callers == 0, "a debt of " + calls + " calls is left");
  }
}
