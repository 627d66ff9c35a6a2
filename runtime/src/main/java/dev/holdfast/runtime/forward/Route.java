package dev.holdfast.runtime.forward;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.runtime.forward.Outcome.Miss;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's unfinished errands for one shard.
 *
 * <p>While it trusts an owner it sends errands there, in order. On any sign that one will not be
 * answered it goes into <em>doubt</em>: it holds them all and sends only inquiries, until some node
 * says that it serves the shard. Then it sends every unanswered errand there, once.
 */
final class Route {
  static final int LARGE_BYTES = 8 << 10;

  /** An owner that has said nothing for this long may be paused, and its voters will know. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Inquiries start at one a tick, and slow to this part of the time that errands have waited. */
  private static final int INQUIRIES_PER_WAIT = 20;

  private final int shard;
  private final Forwarder forwarder;
  private final ArrayDeque<Pending> unsent = new ArrayDeque<>();

  /**
   * By attempt. Only the last attempt's answer counts: if "seat taken" were passed on from an
   * earlier one, the last could still run, and charge the buyer.
   */
  private final SequencedMap<Long, Pending> sent = new LinkedHashMap<>();

  private long bytes;
  private long smallBytes;
  private long epoch;
  private long inquiredAtNanos;
  private long heardAtNanos;
  private boolean heard; // from the owner, since the last tick

  /** Null while in doubt. */
  private @Nullable NodeId owner;

  private static final class Pending {
    final Consumer<Outcome> done;
    final long startedAtNanos;
    Errand errand;

    /** The last attempt may have run, or may yet. */
    boolean outstanding;

    /** So may some attempt before it. */
    boolean repeated;

    Pending(Errand errand, Consumer<Outcome> done, long startedAtNanos) {
      this.errand = errand;
      this.done = done;
      this.startedAtNanos = startedAtNanos;
    }
  }

  Route(int shard, Forwarder forwarder, @Nullable ShardRecord hint, long nowNanos) {
    this.shard = shard;
    this.forwarder = forwarder;
    inquiredAtNanos = nowNanos;
    heardAtNanos = nowNanos;
    if (hint != null) {
      epoch = hint.epoch();
      owner = hint.owner() == null ? null : hint.owner().node();
    }
  }

  void add(Errand errand, Consumer<Outcome> done, long nowNanos) {
    unsent.add(new Pending(errand, done, nowNanos));
    account(errand.weightBytes(), 1);
    send();
  }

  void onOutcome(long attempt, Outcome outcome) {
    Pending pending = sent.get(attempt);
    if (pending == null) {
      return;
    }
    if (outcome == Miss.NOT_OWNER || outcome == Miss.UNKNOWN) {
      pending.outstanding = outcome == Miss.UNKNOWN;
      doubt();
    } else {
      sent.remove(attempt);
      heard = true;
      if (outcome == Miss.REFUSED) {
        forwarder.crowds().onRefused(pending.errand.object());
      } else {
        forwarder.crowds().onAnswered(pending.errand.object());
      }
      // "Not run" is true of this attempt, but the caller would take it to be true of all.
      Miss refusal = pending.repeated ? Miss.UNKNOWN : Miss.REFUSED;
      finish(pending, outcome == Miss.REFUSED || outcome == Miss.BACKLOGGED ? refusal : outcome);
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
      while (!sent.isEmpty()) {
        unsent.addFirst(sent.pollLastEntry().getValue());
      }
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
    Pending oldest = oldest();
    while (oldest != null && nowNanos - oldest.startedAtNanos >= deadlineNanos) {
      finish(sent.isEmpty() ? unsent.remove() : sent.pollFirstEntry().getValue(), Miss.UNKNOWN);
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
    return oldest() == null;
  }

  long bytes() {
    return bytes;
  }

  /** Returns the part of {@link #bytes} that is not in large errands. */
  long smallBytes() {
    return smallBytes;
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

  private @Nullable Pending oldest() {
    return sent.isEmpty() ? unsent.peek() : sent.firstEntry().getValue();
  }

  private void doubt() {
    if (owner != null) {
      owner = null;
      forwarder.inquireSoon(this);
    }
  }

  private void send() {
    while (owner != null && !unsent.isEmpty() && forwarder.hasRoom(owner)) {
      Pending pending = unsent.remove();
      if (pending.outstanding) {
        pending.repeated = true;
        pending.errand = pending.errand.repeated();
        forwarder.count(Count.RESENT_REQUESTS);
      }
      pending.outstanding = true;
      long attempt = forwarder.nextAttempt();
      sent.put(attempt, pending);
      forwarder.send(owner, new Note.Run(shard, epoch, attempt, pending.errand));
    }
  }

  private void finish(Pending pending, Outcome outcome) {
    account(-pending.errand.weightBytes(), -1);
    pending.done.accept(outcome);
  }

  private void account(long byteChange, int countChange) {
    bytes += byteChange;
    smallBytes += Math.abs(byteChange) > LARGE_BYTES ? 0 : byteChange;
    forwarder.account(byteChange, countChange);
  }
}
