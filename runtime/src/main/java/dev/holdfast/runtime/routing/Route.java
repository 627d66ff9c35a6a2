package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimeMetrics.Leg;
import dev.holdfast.runtime.routing.Outcome.Miss;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's unfinished invocations for one shard.
 *
 * <p>While it trusts an owner it sends invocations there, in order. On any sign that one will not
 * be answered it goes into <em>doubt</em>: it holds them all and sends only inquiries, until some
 * node says that it serves the shard. Then it sends every unanswered invocation there, once. If the
 * same owner has only turned some back, it sends just those, or a backlog would be run twice.
 */
final class Route implements Lines.Way {
  static final int LARGE_BYTES = 8 << 10;

  /** An owner that has said nothing for this long may be paused, and its voters will know. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * In doubt, the time between inquiries doubles up to this. With one a tick, a fleet's nodes would
   * swamp the small hosts that are trying to move a hot shard.
   */
  private static final long INQUIRY_BACKOFF_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(200);

  /** Inquiries are at least this part of the time apart that invocations have waited. */
  private static final int INQUIRIES_PER_WAIT = 20;

  /**
   * An owner may be swamped if it has so many of one object's invocations, and the first is late.
   */
  private static final int LATE_ATTEMPTS_MAX = 16;

  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** No takeover keeps invocations waiting this long, so their backlog may be too large to save. */
  static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final int shard;
  private final long deadlineNanos;
  private final Lines lines;
  private final Forwarder forwarder;
  private final ArrayDeque<PendingInvocation> unsent = new ArrayDeque<>();

  /**
   * By attempt. Only the last attempt's answer counts: if "seat taken" were passed on from an
   * earlier one, the last could still run, and charge the buyer.
   */
  private final SequencedMap<Long, PendingInvocation> sent = new LinkedHashMap<>();

  private long bytes;
  private long smallBytes;

  // The parts of those that wait in lines.
  private long linedBytes;
  private long smallLinedBytes;

  private long epoch;
  private long creditedEpoch;
  private long reviewedAtNanos;
  private boolean drainsSoon;
  private long doubtedAtNanos;
  private long inquiredAtNanos;
  private long heardAtNanos;
  private boolean heard; // from the owner, since the last tick

  /** Whether the invocations in {@link #sent} that were not turned back may never be answered. */
  private boolean mayHaveLostSome;

  /** Null while in doubt. */
  private @Nullable NodeId owner;

  Route(
      int shard, Forwarder forwarder, @Nullable ShardMetadata hint, Limits limits, long nowNanos) {
    deadlineNanos = limits.deadlineNanos();
    lines = new Lines(limits, this, nowNanos);
    reviewedAtNanos = nowNanos;
    this.shard = shard;
    this.forwarder = forwarder;
    doubtedAtNanos = nowNanos;
    inquiredAtNanos = nowNanos;
    heardAtNanos = nowNanos;
    if (hint != null) {
      epoch = hint.epoch();
      creditedEpoch = epoch;
      owner = hint.owner() == null ? null : hint.owner().node();
    }
  }

  void add(PendingInvocation unfinished) {
    account(unfinished.weightBytes, 1);
    if (lines.offer(unfinished)) {
      setInLine(unfinished, true);
      forwarder.count(Count.QUEUED_REQUESTS);
      drainSoon();
    }
    send(unfinished.startedAtNanos);
  }

  /** Spares the owner an invocation whose client has gone, if its turn has yet to begin. */
  void cancel(PendingInvocation unfinished) {
    unfinished.cancelled = true;
    if (owner != null && sent.containsKey(unfinished.attempt)) {
      forwarder.send(owner, new ForwardMessage.Cancel(shard, unfinished.attempt));
    }
  }

  /** Takes an outcome, and the way that it came, which is null if it is this node's own. */
  void onOutcome(ForwardMessage.Done done, @Nullable Leg leg) {
    Outcome outcome = done.outcome();
    PendingInvocation unfinished = sent.get(done.attempt());
    if (unfinished == null) {
      return;
    }
    if (outcome == Miss.NOT_OWNER || outcome == Miss.UNKNOWN) {
      unfinished.outstanding = outcome == Miss.UNKNOWN;
      mayHaveLostSome |= outcome == Miss.UNKNOWN;
      doubt();
    } else {
      sent.remove(done.attempt());
      heard = true;
      unfinished.outstanding = false;
      if (leg != null && unfinished.isTimed) {
        forwarder.time(unfinished, leg);
      }
      end(unfinished, outcome, done.credits());
    }
  }

  /** Someone has claimed the shard, and may not be serving it yet. */
  void onClaim(long claimedEpoch) {
    if (claimedEpoch > epoch) {
      epoch = claimedEpoch;
      mayHaveLostSome = true;
      doubtAfresh();
    }
  }

  /** Invocations to {@code node}, or their answers, may have been lost. */
  void onLoss(NodeId node) {
    if ((owner == null || node.equals(owner)) && !sent.isEmpty()) {
      mayHaveLostSome = true;
      doubt();
    }
  }

  /** A node has said in which epoch it serves the shard, or 0 if it does not. */
  void onStatus(NodeId node, long servedEpoch) {
    if (servedEpoch > epoch || (servedEpoch == epoch && servedEpoch != 0 && owner == null)) {
      mayHaveLostSome |= servedEpoch > epoch;
      if (servedEpoch > creditedEpoch) {
        creditedEpoch = servedEpoch;
        onNewOwner();
      }
      epoch = servedEpoch;
      owner = node;
      takeBackUnanswerable();
      send(forwarder.nanos());
    } else if (servedEpoch == epoch && node.equals(owner)) {
      heard = true;
    }
  }

  void tick(long nowNanos) {
    if (heard) {
      heard = false;
      heardAtNanos = nowNanos;
    }
    PendingInvocation oldest = oldest();
    while (oldest != null && isOver(oldest, nowNanos)) {
      giveUp(oldest);
      oldest = oldest();
    }
    if (oldest != null) {
      long waitedNanos = nowNanos - oldest.startedAtNanos;
      if (shouldInquire(nowNanos, waitedNanos)) {
        inquiredAtNanos = nowNanos;
        forwarder.inquire(shard);
        if (waitedNanos >= SILENCE_NANOS) {
          forwarder.suspectLink(shard);
        }
      }
      if (waitedNanos >= LATE_NANOS && nowNanos - reviewedAtNanos >= LATE_NANOS) {
        reviewLateAttempts(nowNanos);
      }
    }
    drain(nowNanos);
  }

  /** Sends or ends the invocations that the lines let go. */
  void drain(long nowNanos) {
    drainsSoon = false;
    lines.drain(nowNanos);
    send(nowNanos);
  }

  void inquireIfInDoubt() {
    if (owner == null && oldest() != null) {
      forwarder.inquire(shard);
    }
  }

  boolean isEmpty() {
    return bytes == 0 && lines.isIdle();
  }

  /** Returns what counts against an object's invocations. A line counts only against crowds. */
  long bytesAgainst(ObjectAddress object) {
    return bytes - (lines.has(object) ? 0 : linedBytes);
  }

  /** Returns the part of that which is not in large invocations. */
  long smallBytesAgainst(ObjectAddress object) {
    return smallBytes - (lines.has(object) ? 0 : smallLinedBytes);
  }

  @Override
  public void pass(PendingInvocation unfinished) {
    setInLine(unfinished, false);
    unsent.add(unfinished);
  }

  @Override
  public void finish(PendingInvocation unfinished, Outcome outcome) {
    setInLine(unfinished, false);
    account(-unfinished.weightBytes, -1);
    unfinished.done.accept(outcome);
  }

  @Override
  public int underWayTo(ObjectAddress object) {
    return (int)
        Stream.concat(sent.values().stream(), unsent.stream())
            .filter(it -> !it.urgent && it.object.equals(object))
            .count();
  }

  private void onNewOwner() {
    long nowNanos = forwarder.nanos();
    PendingInvocation oldest = oldest();
    boolean isTakeover =
        oldest != null
            && nowNanos - oldest.startedAtNanos < OUTAGE_NANOS
            && nowNanos - forwarder.wokeAtNanos() >= OUTAGE_NANOS;
    lines.onNewOwner(nowNanos + (isTakeover ? deadlineNanos : 0), nowNanos);
    drainSoon();
  }

  /**
   * An owner that is only slow is left in peace, as hundreds of nodes may be waiting for it. Nor
   * does silence call for haste: a voter that was asked once says so itself when it takes over.
   */
  private boolean shouldInquire(long nowNanos, long waitedNanos) {
    long sinceLastNanos = nowNanos - inquiredAtNanos;
    boolean silent = Math.min(waitedNanos, nowNanos - heardAtNanos) >= SILENCE_NANOS;
    long backoffNanos = Math.min(inquiredAtNanos - doubtedAtNanos, INQUIRY_BACKOFF_NANOS_MAX);
    return sinceLastNanos >= waitedNanos / INQUIRIES_PER_WAIT
        && (owner == null
            ? sinceLastNanos >= backoffNanos
            : silent && sinceLastNanos >= SILENCE_NANOS / 2);
  }

  private @Nullable PendingInvocation oldest() {
    return sent.isEmpty() ? unsent.peek() : sent.firstEntry().getValue();
  }

  private void takeBackUnanswerable() {
    for (var latest = sent.sequencedValues().reversed().iterator(); latest.hasNext(); ) {
      PendingInvocation unfinished = latest.next();
      if (mayHaveLostSome || !unfinished.outstanding) {
        latest.remove();
        unsent.addFirst(unfinished);
      }
    }
    mayHaveLostSome = false;
  }

  private void doubt() {
    if (owner != null) {
      doubtAfresh();
    }
  }

  private void doubtAfresh() {
    owner = null;
    doubtedAtNanos = forwarder.nanos();
    forwarder.inquireSoon(this);
  }

  /** One that a line kept may be overdue, though those that it now waits behind are not. */
  private void reviewLateAttempts(long nowNanos) {
    reviewedAtNanos = nowNanos;
    var over = new ArrayList<PendingInvocation>();
    unsent.removeIf(it -> isOver(it, nowNanos) && over.add(it));
    over.forEach(it -> end(it, Miss.UNKNOWN, 0));
    var late = new LinkedHashMap<ObjectAddress, Integer>();
    for (PendingInvocation unfinished : List.copyOf(sent.values())) {
      ObjectAddress object = unfinished.object;
      if (isOver(unfinished, nowNanos)) {
        giveUp(unfinished);
      } else if (!unfinished.urgent
          && (late.containsKey(object) || nowNanos - unfinished.attemptedAtNanos >= LATE_NANOS)) {
        late.merge(object, 1, Integer::sum);
      }
    }
    late.values().removeIf(count -> count < LATE_ATTEMPTS_MAX);
    for (PendingInvocation unfinished : unsent) {
      late.computeIfPresent(unfinished.object, (_, count) -> count + (unfinished.urgent ? 0 : 1));
    }
    late.forEach((object, underWay) -> lines.onLate(object, underWay, nowNanos));
  }

  /** One that is cancelled has no owner to end it meanwhile, and must not keep its room. */
  private boolean isOver(PendingInvocation unfinished, long nowNanos) {
    return nowNanos - unfinished.startedAtNanos >= deadlineNanos
        || (unfinished.cancelled && owner == null);
  }

  private void giveUp(PendingInvocation overdue) {
    cancel(overdue);
    if (sent.remove(overdue.attempt) != null || unsent.remove(overdue)) {
      end(overdue, Miss.UNKNOWN, 0);
    }
  }

  private void drainSoon() {
    if (!drainsSoon && !lines.isIdle()) {
      drainsSoon = true;
      forwarder.drainSoon(this);
    }
  }

  private void send(long nowNanos) {
    while (owner != null && !unsent.isEmpty() && forwarder.hasRoom(owner)) {
      PendingInvocation unfinished = unsent.remove();
      if (unfinished.cancelled) {
        end(unfinished, new Outcome.Refused(Refusal.CANCELLED), 0);
        continue;
      }
      if (unfinished.outstanding) {
        unfinished.repeated = true;
        unfinished.invocation = unfinished.invocation.repeated();
        forwarder.count(Count.RESENT_REQUESTS);
      }
      unfinished.outstanding = true;
      unfinished.attempt = forwarder.nextAttempt();
      unfinished.attemptedAtNanos = nowNanos;
      sent.put(unfinished.attempt, unfinished);
      int demand = lines.demandBehind(unfinished);
      forwarder.send(
          owner,
          new ForwardMessage.Run(
              shard,
              epoch,
              unfinished.attempt,
              demand > 0 && forwarder.knowsCredits(owner) ? demand : 0,
              unfinished.invocation));
    }
  }

  /** Finishes an invocation that has passed the lines. */
  private void end(PendingInvocation unfinished, Outcome outcome, int credits) {
    long nowNanos = forwarder.nanos();
    lines.onOutcome(unfinished, outcome, credits, nowNanos);
    drainSoon();
    if (!(outcome instanceof Outcome.Refused(Refusal reason))) {
      finish(unfinished, outcome);
    } else if (reason == Refusal.BACKLOGGED) {
      Runnable refusal = () -> finish(unfinished, unfinished.refusal(reason));
      forwarder.repeatedRefusals().add(unfinished.request(), refusal, nowNanos);
    } else {
      finish(unfinished, unfinished.refusal(reason));
    }
  }

  private void setInLine(PendingInvocation unfinished, boolean isInLine) {
    if (unfinished.isInLine != isInLine) {
      unfinished.isInLine = isInLine;
      int change = isInLine ? unfinished.weightBytes : -unfinished.weightBytes;
      linedBytes += change;
      smallLinedBytes += unfinished.weightBytes > LARGE_BYTES ? 0 : change;
    }
  }

  private void account(long byteChange, int countChange) {
    bytes += byteChange;
    smallBytes += Math.abs(byteChange) > LARGE_BYTES ? 0 : byteChange;
    forwarder.account(byteChange, countChange);
  }
}
