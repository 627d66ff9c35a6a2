package dev.holdfast.runtime.admission;

import dev.holdfast.runtime.port.Limits;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Says whether an object is overloaded, after Nichols and Jacobson's controlled delay. For the loop
 * only.
 *
 * <p>A burst may queue for as long as it takes. A queue is <em>standing</em> once it has stayed
 * above its target for a whole interval, or for longer if its waits are short, and is not getting
 * shorter. It is then held to the target, until an interval passes with no refusal. So an arrival
 * is refused only while the worker has plenty to do.
 *
 * <p>An arrival is in the queue until the loop has taken back its turn, since with quick turns it
 * is the loop that falls behind. A crowd then goes round in waves, between which the queue is
 * empty, so this goes by the mean length that departures see in each quarter of an interval, and
 * not by the least. The wait at the gate does not count: turning requests away would not make a
 * disk any faster.
 *
 * <p>Refusing clients that {@linkplain Returns come back} sheds nothing, and takes the CPU that
 * would have served them. So their queue may be much longer.
 *
 * <p>A new owner that inherits a queue is given a request's deadline to catch up. It may be cold,
 * and most of that queue may be waiting for a connection, where it cannot see that queue drain. So
 * is an object that has stalled, until it has served all who would usually have come meanwhile.
 */
public final class CoDel {
  /** A crowd is never held to fewer. Twice as many that wait a little are a slow host's doing. */
  static final int CROWD = 256;

  /** A crowd keeps other objects from the loop, so it may wait only this part of the usual time. */
  private static final int CROWD_DELAY_PART = 5;

  /** A crowd that would only come back may wait this part of an interval: less than a time-out. */
  private static final int RETURNING_DELAY_PART = 2;

  /** A worker that is this busy is what its queue waits for, and that queue harms nobody else. */
  private static final double WORKER_FULL = 0.75;

  /** A queue that begins later than this after a change of owner was not left by it. */
  private static final int INHERITING_INTERVALS = 3;

  private static final int SPANS_PER_INTERVAL = 4;

  /** A queue is draining if it has fallen to this part of its length within two spans. */
  private static final double DRAINED = 0.95;

  /** Demand that is this part of the usual still counts as usual. */
  private static final double USUAL_PART = 0.95;

  /** A backlog of more than so many intervals' arrivals takes too long to work off. */
  private static final int OWED_INTERVALS_MAX = 2;

  private static final long CONGESTION_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** However slow a service is, its caller goes on at its usual rate, and stays this busy. */
  private static final double BUSY_WHILE_CONGESTED_MIN = 0.4;

  private final Limits limits;
  private final long ownedSinceNanos;
  private int length;
  private double target = CROWD;

  // The time of all turns, and the arrivals among them. Both are halved after an interval's work.
  private long busyNanos;
  private double served;

  private long spanBeganNanos;
  private long spanBusyNanos;
  private long spanLengths;
  private long spanServed;
  private double lastMean;
  private double meanBeforeLast;

  /** How many spans in a row were above the target. One whose wait was short counts for less. */
  private double lateSpans;

  // Arrivals a nanosecond while the object kept up, and how far it has since fallen behind that.
  private double usualRate;
  private double owed;

  /** Null unless the object has lately refused a request with a key. */
  private @Nullable Returns returns;

  private boolean hasGrace = true;
  private boolean inherited;
  private boolean dropping;
  private long droppedAtNanos;
  private volatile long congestedUntilNanos;

  CoDel(Limits limits, long ownedSinceNanos) {
    this.limits = limits;
    this.ownedSinceNanos = ownedSinceNanos;
    spanBeganNanos = ownedSinceNanos;
    congestedUntilNanos = ownedSinceNanos;
  }

  /** An arrival has joined the queue. */
  public void onQueued() {
    length++;
  }

  /** An arrival has left the queue without a turn. */
  public void onDropped() {
    length--;
  }

  /**
   * The object has spent so long on turns, or waiting to begin one, and served so many arrivals.
   */
  public void onWork(long nanos, int arrivals) {
    spanLengths += (long) length * arrivals;
    length -= arrivals;
    spanServed += arrivals;
    spanBusyNanos += nanos;
    if (busyNanos > limits.burstNanos()) {
      busyNanos /= 2;
      served /= 2;
    }
    served += arrivals;
    busyNanos += nanos;
  }

  /**
   * For any thread: the object's calls queue up behind its turns. While it sheds, it then takes no
   * more than they carry. The surplus would come back as time-outs, long after the crowd had gone.
   */
  public void onCongestion(long nowNanos) {
    congestedUntilNanos = nowNanos + CONGESTION_NANOS;
  }

  /** Has an inherited queue judged like any other. */
  void forgoGrace() {
    hasGrace = false;
  }

  /** Judges an arrival that would come again under {@code key}. */
  boolean refuses(@Nullable String key, long nowNanos) {
    boolean refuses = refuses(nowNanos);
    if (refuses && key != null && returns == null) {
      returns = new Returns(nowNanos);
    }
    if (returns != null && key != null) {
      returns.onArrival(key, refuses, nowNanos);
    }
    return refuses;
  }

  /** Judges an arrival. */
  boolean refuses(long nowNanos) {
    if (nowNanos - spanBeganNanos >= limits.burstNanos() / SPANS_PER_INTERVAL) {
      endSpan(nowNanos);
    }
    dropping &= nowNanos - droppedAtNanos < limits.burstNanos();
    // Past the deadline, the choice is only between a 429 now and a 503 then.
    boolean refuses =
        dropping
            ? length >= target || outrunsItsCalls(nowNanos)
            : isLate() && length >= servedIn(limits.deadlineNanos());
    if (refuses) {
      droppedAtNanos = nowNanos;
    }
    return refuses;
  }

  private boolean outrunsItsCalls(long nowNanos) {
    long spanNanos = nowNanos - spanBeganNanos;
    return nowNanos - congestedUntilNanos < 0
        && spanBusyNanos > BUSY_WHILE_CONGESTED_MIN * spanNanos
        && USUAL_PART * spanServed > usualRate * spanNanos;
  }

  private void endSpan(long nowNanos) {
    long spanNanos = nowNanos - spanBeganNanos;
    // After a lull, the samples are of a queue that may be long gone.
    boolean lull = spanServed == 0 || spanNanos > limits.burstNanos() / 2;
    double mean = lull ? length + 1 : (double) spanLengths / spanServed;
    // By Little's law, a queue of this length has the longest wait that is allowed.
    double fullLength = Math.max(1, (double) spanServed * limits.queueDelayNanos() / spanNanos);
    double crowdLength = fullLength / CROWD_DELAY_PART;
    double longest = servedIn(limits.queueDelayNanos());
    target =
        Math.min(
            longest,
            spanBusyNanos >= WORKER_FULL * spanNanos
                ? Math.max(CROWD, 2 * crowdLength)
                : Math.clamp(crowdLength, CROWD, 2 * CROWD));
    spanBeganNanos = nowNanos;

    boolean late = mean > Math.max(crowdLength, Math.clamp(2 * CROWD, target, longest));
    double lateness = (mean - crowdLength) / (fullLength - crowdLength);
    lateSpans = late ? lateSpans + Math.min(1, lateness) : 0;
    boolean draining = mean < DRAINED * Math.max(lastMean, meanBeforeLast);
    long ownedNanos = nowNanos - ownedSinceNanos;
    inherited |= late && ownedNanos < INHERITING_INTERVALS * limits.burstNanos();
    allowForReturns(nowNanos);
    settleOwed(spanNanos, late);
    double lateNanos = lateSpans * limits.burstNanos() / SPANS_PER_INTERVAL;
    boolean catchingUp =
        (owed > 0 && lateNanos < limits.deadlineNanos())
            || (inherited && hasGrace && ownedNanos < limits.deadlineNanos());
    if (isLate() && !draining && !catchingUp) {
      dropping = true;
      droppedAtNanos = nowNanos;
    }
    meanBeforeLast = lastMean;
    lastMean = mean;
    spanBusyNanos = 0;
    spanLengths = 0;
    spanServed = 0;
  }

  private void allowForReturns(long nowNanos) {
    if (returns != null && returns.isReturning(nowNanos)) {
      target = servedIn(limits.burstNanos() / RETURNING_DELAY_PART);
    } else if (returns != null && returns.isOver(nowNanos)) {
      returns = null;
    }
  }

  private void settleOwed(long spanNanos, boolean late) {
    owed = Math.max(0, owed + USUAL_PART * usualRate * spanNanos - spanServed);
    if (owed > usualRate * OWED_INTERVALS_MAX * limits.burstNanos()) {
      owed = 0;
      usualRate = 0;
    } else if (owed == 0 && !late && !dropping) {
      usualRate += ((double) spanServed / spanNanos - usualRate) / SPANS_PER_INTERVAL;
    }
  }

  /** The first arrival is having its turn, so a second may wait however long that takes. */
  private double servedIn(long nanos) {
    return Math.max(2, Math.floor(Math.max(1, served) * nanos / Math.max(1, busyNanos)));
  }

  private boolean isLate() {
    return lateSpans >= SPANS_PER_INTERVAL;
  }
}
