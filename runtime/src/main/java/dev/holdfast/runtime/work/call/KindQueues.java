package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.work.call.CallQueue.Sort;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's queues and back-off for one kind of call. A service often fails for one kind alone, and
 * that kind then slows no other. For the calls' thread only.
 *
 * <p>New calls and repeats take turns. In one queue, thousands of calls that keep failing would
 * hold up for minutes a new call that the service would answer, and whose answer would lift the
 * limit. Calls that have waited on disk count as repeats too.
 */
final class KindQueues {
  /** After this many failures with no answer between, the kind is taken to be down. */
  private static final int FAILURES_UNTIL_DOWN = 64;

  /** Each call backs off, but a backlog of them would still be a flood. */
  private static final int RATE_WHILE_DOWN = 50;

  private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What waits as the service recovers would be a standing queue ahead of every newer call. */
  private static final long REVIEW_NANOS_WHILE_DOWN = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * After an outage, the backlogs of a crowd of objects share so many attempts at first. Each has a
   * window of its own, and together they would take all cores, and all of the service's
   * connections.
   */
  private static final int CROWD_ATTEMPTS = 128;

  private static final double CROWD_DOUBLING_NANOS = 10e9;
  private static final int CROWD_MIN = 5;

  /** The rest of a backlog has one in so many of its turns, or it might never end. */
  private static final int LIVE_TURNS = 8;

  private static final int ENDS_AVERAGED = 16;

  final CallQueue newCalls = new CallQueue(Sort.PROMPT);
  final CallQueue repeats = new CallQueue(Sort.BACKLOG);

  /** The repeats that block a timer, which go before the others. */
  final CallQueue urgent = new CallQueue(Sort.PROMPT);

  /** Calls that have waited on disk, and have not failed. They share the repeats' turns. */
  final CallQueue stale = new CallQueue(Sort.BACKLOG);

  /** The calls of those two that can still beat their time-outs, which take most of their turns. */
  final CallQueue live = new CallQueue(Sort.LIVE_BACKLOG);

  private final List<CallQueue> turns = List.of(newCalls, repeats, newCalls, stale);

  private final Permits permitsWhileDown;
  private final CallDebt debt;
  private int turn;
  private int liveTurns;
  private long failuresInARow;
  private long failureNanos;
  private long attemptedAtNanos;
  private long answeredAtNanos;
  private long reviewedAtNanos;
  private boolean unanswered;
  private boolean isTimed;

  /**
   * A moving average of the part of its attempts that timed out, beside those that were answered.
   */
  private double hangingPart;

  /** If not, the service may be back, and the calls made since then are no part of its outage. */
  private boolean hasFailedSinceReview;

  private boolean wasDown;
  private long recoveredAtNanos;

  KindQueues(CallDebt debt, long nowNanos) {
    this.debt = debt;
    permitsWhileDown = new Permits(RATE_WHILE_DOWN, nowNanos);
    reviewedAtNanos = nowNanos;
    answeredAtNanos = nowNanos - Pace.SILENCE_NANOS - debt.answerNanos();
  }

  void add(PendingCall call) {
    if (!isTimed && debt.isRecent(0)) {
      // A new owner reads its backlog before any turn has shown that this kind has time-outs.
      isTimed = true;
      stale.takeAll().forEach(this::add);
    }
    queueOf(call).add(call);
  }

  private CallQueue queueOf(PendingCall call) {
    if (!call.isAside() && call.countsAsNew()) {
      return newCalls;
    }
    return call.canBeatTimeOut() ? live : call.isAside() ? repeats : stale;
  }

  /** Returns the next queue that has a call and may start it, and ends its turn. */
  @Nullable CallQueue next(Predicate<CallQueue> hasSlot, long nowNanos) {
    permitsWhileDown.refill(nowNanos);
    if (isDown() && permitsWhileDown.isEmpty()) {
      return null;
    }
    while (live.hasNext() && !live.peek().canBeatTimeOut()) {
      PendingCall late = live.take();
      (late.isAside() ? repeats : stale).add(late);
    }
    for (int i = 0; i < turns.size(); i++) {
      CallQueue queue = inPlaceOf(turns.get(turn));
      turn = (turn + 1) % turns.size();
      if (queue.hasNext() && !mustWait(queue, nowNanos) && hasSlot.test(queue)) {
        return queue;
      }
    }
    return null;
  }

  /**
   * Attempts that hang are spread over their time, and so keep about half of its slots. Otherwise a
   * service that came back would get no call until they had timed out.
   */
  boolean mustSpareSlots(int slots, long nowNanos) {
    return unanswered
        && failuresInARow >= Math.min(FAILURES_UNTIL_DOWN, slots / 2)
        && inFlight() > 0
        && nowNanos - attemptedAtNanos < 2 * failureNanos / slots;
  }

  void onAttempt(long nowNanos) {
    attemptedAtNanos = nowNanos;
    if (isDown()) {
      permitsWhileDown.take();
    }
  }

  void onAnswer(Caller caller, Pace.Sample answer, long nowNanos) {
    debt.onAnswer(
        caller.account(),
        answer,
        inFlight(),
        newCalls.isEmpty() ? 0 : newCalls.callers().size(),
        nowNanos);
    if (isDown()) {
      wasDown = true;
      recoveredAtNanos = nowNanos;
    }
    failuresInARow = 0;
    hangingPart -= hangingPart / ENDS_AVERAGED;
    unanswered = false;
    answeredAtNanos = nowNanos;
  }

  /** The service turned an attempt away, for no fault of its call's. */
  void onRefusal(Slots.Slot slot, long nowNanos) {
    if (slot.from() == newCalls) {
      debt.onRefusal(slot.call().caller().account(), nowNanos);
    }
  }

  void onTimeOut(long nowNanos) {
    debt.onTimeOut(nowNanos);
    // Those of a silence must not hold it back once that is over.
    hangingPart += isAnswering(nowNanos) ? (1 - hangingPart) / ENDS_AVERAGED : 0;
  }

  boolean mostlyHangs() {
    return hangingPart > 0.5;
  }

  /** An attempt that began before the last answer says nothing of the service since then. */
  void onFailure(long startedAtNanos, long nowNanos) {
    if (startedAtNanos - answeredAtNanos < 0) {
      return;
    }
    failuresInARow++;
    failureNanos = nowNanos - startedAtNanos;
    hasFailedSinceReview |= startedAtNanos - reviewedAtNanos >= 0;
    unanswered = nowNanos - answeredAtNanos >= Pace.SILENCE_NANOS;
  }

  /** Returns whether it is failing, and had no answer in the second before that either. */
  boolean isUnanswered() {
    return unanswered;
  }

  /** Returns a moving average of the time that an answer takes. */
  long answerNanos() {
    return debt.answerNanos();
  }

  boolean isDown() {
    return unanswered && failuresInARow >= FAILURES_UNTIL_DOWN;
  }

  boolean hasCallersBehind(long nowNanos) {
    return debt.isFull(nowNanos);
  }

  int inFlight() {
    return newCalls.inFlight()
        + repeats.inFlight()
        + urgent.inFlight()
        + stale.inFlight()
        + live.inFlight();
  }

  boolean isEmpty() {
    return newCalls.isEmpty()
        && repeats.isEmpty()
        && urgent.isEmpty()
        && stale.isEmpty()
        && live.isEmpty();
  }

  /**
   * Now and then, gives up the new calls that were waiting the last time too. While A7 bounds their
   * wait they keep their places, and only a batch that is far beyond it becomes a backlog.
   */
  void review(BiConsumer<Caller, List<PendingCall>> giveBack, long nowNanos) {
    long waitNanos = isAnswering(nowNanos) ? debt.waitNanos() : 0;
    long intervalNanos =
        isDown() && hasFailedSinceReview
            ? REVIEW_NANOS_WHILE_DOWN
            : waitNanos == 0 ? REVIEW_NANOS : Math.max(10 * REVIEW_NANOS, 2 * waitNanos);
    if (nowNanos - reviewedAtNanos >= intervalNanos) {
      reviewedAtNanos = nowNanos;
      hasFailedSinceReview = false;
      newCalls.takeStale(giveBack);
      newCalls.purge(_ -> false);
    }
  }

  void purge(Predicate<PendingCall> ends) {
    List.of(newCalls, repeats, urgent, stale, live).forEach(queue -> queue.purge(ends));
  }

  boolean isAnswering(long nowNanos) {
    return !unanswered && nowNanos - answeredAtNanos < Pace.SILENCE_NANOS + answerNanos();
  }

  private boolean mustWait(CallQueue queue, long nowNanos) {
    return (queue.isBacklog() && queue != live && isCrowded(nowNanos))
        || (queue == repeats && takesBuyersRoom(nowNanos))
        || (queue != newCalls && debt.isCrowdedBy(inFlight() - newCalls.inFlight(), nowNanos));
  }

  /** While writes are refused, each answer that comes too late costs one that would be in time. */
  private boolean takesBuyersRoom(long nowNanos) {
    return repeats.inFlight() > inFlight() / LIVE_TURNS
        && hasCallersBehind(nowNanos)
        && repeats.peek().isPastTimeOut();
  }

  private boolean isCrowded(long nowNanos) {
    return wasDown
        && repeats.callers().size() + stale.callers().size() >= CROWD_MIN
        && repeats.inFlight() + stale.inFlight()
            >= CROWD_ATTEMPTS
                * StrictMath.pow(2, (nowNanos - recoveredAtNanos) / CROWD_DOUBLING_NANOS);
  }

  private CallQueue inPlaceOf(CallQueue due) {
    if (due == newCalls) {
      return due;
    } else if (urgent.hasNext()) {
      return urgent;
    }
    CallQueue other = due.hasNext() ? due : due == repeats ? stale : repeats;
    return live.hasNext() && (++liveTurns % LIVE_TURNS != 0 || !other.hasNext()) ? live : other;
  }
}
