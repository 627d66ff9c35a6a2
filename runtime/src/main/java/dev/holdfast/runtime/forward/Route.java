package dev.holdfast.runtime.forward;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.runtime.forward.Outcome.Miss;
import dev.holdfast.runtime.forward.Outcome.Refused;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This node's unfinished errands for one shard.
 *
 * <p>While it trusts an owner it sends errands there, in order. On any sign that one will not be
 * answered it goes into <em>doubt</em>: it holds them all and sends only inquiries, until some node
 * says that it serves the shard. Then it sends every unanswered errand there, once.
 *
 * <p>It lasts as long as the node, so that no attempt's number is used twice. With nothing to carry
 * it is <em>idle</em>: it gets no ticks, and starts again from the shard's record.
 */
final class Route {
  /** An owner that has said nothing for this long may be paused, and its voters will know. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Inquiries start at one a tick, and slow to this part of the time that errands have waited. */
  private static final int INQUIRIES_PER_WAIT = 20;

  /** No takeover lasts this long, so a shard that has been silent for it has lost its majority. */
  private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * In an outage, only so many errands wait until the deadline. A crowd would use up its clients'
   * connections, queue out of sight behind them, and then take long to serve once the shard is
   * back.
   */
  private static final int WAITING_IN_OUTAGE_MAX = 256;

  /** The others wait this long, so that clients which come back at once cannot spin. */
  private static final long DEADLINE_IN_OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int shard;
  private final Forwarder forwarder;

  /** Newer than all that were sent. */
  private ArrayDeque<Invocation> unsent = new ArrayDeque<>(0);

  /**
   * Only the last attempt's answer counts: if "seat taken" were passed on from an earlier one, the
   * last could still run, and charge the buyer.
   */
  private final Attempts sent = new Attempts();

  private boolean idle = true;
  private long bytes;
  private long largeBytes;
  private long epoch;
  private long inquiredAtNanos;
  private long heardAtNanos;
  private boolean heard; // from the owner, since the last tick

  /** Null while in doubt. */
  private @Nullable NodeId owner;

  Route(int shard, Forwarder forwarder) {
    this.shard = shard;
    this.forwarder = forwarder;
  }

  boolean isIdle() {
    return idle;
  }

  /** Ends its idleness. All that it knew of the owner is forgotten, since that may be old. */
  void activate(@Nullable ShardRecord hint, long nowNanos) {
    idle = false;
    heard = false;
    inquiredAtNanos = nowNanos;
    heardAtNanos = nowNanos;
    epoch = hint == null ? 0 : hint.epoch();
    owner = hint == null || hint.owner() == null ? null : hint.owner().node();
  }

  /** Becomes idle if it has nothing to carry, and returns whether it has done so. */
  boolean idleIfEmpty() {
    idle = isEmpty();
    if (idle) {
      sent.trim();
      unsent = new ArrayDeque<>(0);
    }
    return idle;
  }

  void add(Invocation invocation, long nowNanos) {
    invocation.startedAtNanos = nowNanos;
    account(invocation.weightBytes, 1);
    if (owner != null && unsent.isEmpty() && forwarder.hasRoom(owner)) {
      attempt(owner, invocation);
    } else {
      unsent.add(invocation);
      send();
    }
  }

  void onOutcome(long attempt, Outcome outcome) {
    Invocation invocation = sent.get(attempt);
    if (invocation == null) {
      return;
    }
    if (outcome == Miss.NOT_OWNER || outcome == Miss.UNKNOWN) {
      invocation.outstanding = outcome == Miss.UNKNOWN;
      doubt();
    } else {
      sent.remove(attempt);
      heard = true;
      forwarder.throttle().onOutcome(invocation, outcome);
      // "Not run" is true of this attempt, but the caller would take it to be true of all.
      finish(
          invocation,
          outcome instanceof Refused && invocation.isRepeated() ? Miss.UNKNOWN : outcome);
    }
  }

  /** Spares the owner an invocation whose client has gone, if its turn has yet to begin. */
  void cancel(Invocation invocation) {
    invocation.cancelled = true;
    if (owner != null && sent.get(invocation.attempt) == invocation) {
      forwarder.send(owner, new Note.Cancel(shard, invocation.attempt));
    }
  }

  /** Someone has claimed the shard, and may not be serving it yet. */
  void onClaim(long claimedEpoch) {
    if (claimedEpoch > epoch) {
      epoch = claimedEpoch;
      doubt();
    }
  }

  /** Errands to {@code node}, or their answers, may have been lost. */
  void onLoss(NodeId node) {
    if (node.equals(owner) && !sent.isEmpty()) {
      doubt();
    }
  }

  /** A node has said in which epoch it serves the shard, or 0 if it does not. */
  void onStatus(NodeId node, long servedEpoch) {
    if (servedEpoch > epoch || (servedEpoch == epoch && servedEpoch != 0 && owner == null)) {
      epoch = servedEpoch;
      owner = node;
      heard = true;
      takeBackAttempts();
      send();
    } else if (servedEpoch == epoch && node.equals(owner)) {
      heard = true;
    }
  }

  void tick(long nowNanos, long deadlineNanos) {
    if (heard) {
      heard = false;
      heardAtNanos = nowNanos;
    }
    Invocation oldest = oldest();
    while (oldest != null && isOverdue(oldest, nowNanos, deadlineNanos)) {
      finish(sent.isEmpty() ? unsent.remove() : sent.removeOldest(), Miss.UNKNOWN);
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
      send();
    }
  }

  void inquireIfInDoubt() {
    if (owner == null && !isEmpty()) {
      forwarder.inquire(shard);
    }
  }

  boolean isEmpty() {
    return sent.isEmpty() && unsent.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  long smallBytes() {
    return bytes - largeBytes;
  }

  /**
   * An owner that is only slow is left in peace, as hundreds of nodes may be waiting for it. Nor
   * does silence call for haste: a voter that was asked once says so itself when it takes over.
   */
  private boolean shouldInquire(long nowNanos, long waitedNanos) {
    long sinceLastNanos = nowNanos - inquiredAtNanos;
    boolean silent = Math.min(waitedNanos, nowNanos - heardAtNanos) >= SILENCE_NANOS;
    return sinceLastNanos >= waitedNanos / INQUIRIES_PER_WAIT
        && (owner == null || (silent && sinceLastNanos >= SILENCE_NANOS / 2));
  }

  private boolean isOverdue(Invocation oldest, long nowNanos, long deadlineNanos) {
    boolean isCrowdInOutage =
        nowNanos - heardAtNanos >= OUTAGE_NANOS
            && sent.size() + unsent.size() > WAITING_IN_OUTAGE_MAX;
    return nowNanos - oldest.startedAtNanos
        >= (isCrowdInOutage ? DEADLINE_IN_OUTAGE_NANOS : deadlineNanos);
  }

  private @Nullable Invocation oldest() {
    return sent.isEmpty() ? unsent.peek() : sent.oldest();
  }

  private void doubt() {
    if (owner != null) {
      owner = null;
      forwarder.inquireSoon(this);
    }
  }

  /** Puts all that were sent before those that were not, and so ignores their late answers. */
  private void takeBackAttempts() {
    var inOrder = new ArrayDeque<Invocation>();
    while (!sent.isEmpty()) {
      inOrder.add(sent.removeOldest());
    }
    inOrder.addAll(unsent);
    unsent = inOrder;
  }

  private void send() {
    while (owner != null && !unsent.isEmpty() && forwarder.hasRoom(owner)) {
      attempt(owner, unsent.remove());
    }
  }

  private void attempt(NodeId to, Invocation invocation) {
    if (invocation.cancelled) {
      boolean mayRun = invocation.outstanding || invocation.isRepeated();
      finish(invocation, mayRun ? Miss.UNKNOWN : new Refused(Refusal.CANCELLED));
      return;
    }
    if (invocation.outstanding) {
      invocation.markRepeated();
      forwarder.count(Count.RESENT_REQUESTS);
    }
    invocation.outstanding = true;
    long attempt = sent.add(invocation);
    invocation.attempt = attempt;
    forwarder.run(to, new Note.Run(shard, epoch, attempt, invocation.errand()), invocation);
  }

  private void finish(Invocation invocation, Outcome outcome) {
    account(-invocation.weightBytes, -1);
    invocation.done.accept(outcome);
  }

  private void account(long byteChange, int countChange) {
    bytes += byteChange;
    if (Math.abs(byteChange) > Forwarder.LARGE_BYTES) {
      largeBytes += byteChange;
    }
    forwarder.account(byteChange, countChange);
  }
}
