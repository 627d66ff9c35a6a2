package dev.holdfast.replication.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.ReplicaEvent;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.copy.ReplicaLog;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Trust;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps a copy of the owner's log, and acknowledges what is synced. Learners do the same. */
final class Follower implements Role {
  private final Replica replica;
  private final Host host;
  private final ReplicaLog copy;
  private final FailureDetector watch;
  private final SnapshotReceiver snapshots;
  private final LogServer logSource;

  /** The log is known to be the same as this epoch's owner's up to here. */
  private long matched;

  /** The owner is waiting to hear that the log is synced up to here. */
  private long awaited;

  /** Whether it has dropped entries for want of room (F1). */
  private boolean awaitsDisk;

  private boolean hasReported;
  private boolean isAckLingering;
  private long round;
  private long mark;
  private long trustAt = Long.MAX_VALUE;
  private @Nullable NodeId owner;
  private Message.@Nullable Ack lastAck;

  Follower(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
    this.copy = replica.copy;
    watch = new FailureDetector(replica);
    snapshots = new SnapshotReceiver(replica, () -> {});
    logSource = new LogServer(replica);
  }

  @Override
  public void onMessage(Peer from, Message.AboutShard message) {
    switch (message) {
      case Message.Append append -> onAppend(from.node(), append);
      case Message.Fence _ -> onFence(from.node());
      case Message.Fetch fetch -> logSource.onFetch(from.node(), fetch);
      case Message.FetchSnapshot fetch -> logSource.onFetchSnapshot(from.node(), fetch);
      case Message.SnapshotReceipt receipt -> logSource.onReceipt(receipt);
      case Message.SnapshotPart part -> onSnapshotPart(from, part);
      case Message.CopyFrom order -> onCopyFrom(from.node(), order);
      case Message.Offer offer -> watch.onOffer(from.node(), offer.percent());
      case Message.PreVote doubt -> watch.onDoubt(from, doubt);
      case Message.Lagging _ -> watch.onOwnerLagging();
      case Message.TimeoutNow _ -> onTimeoutNow();
      default -> {}
    }
  }

  boolean hearsOwner() {
    return watch.hearsOwner();
  }

  /**
   * A node that is leaving takes nothing from an owner, who can go on without it. But if this epoch
   * has had no owner, the invitation is from a candidate that is stuck, and the shard is shut.
   */
  private void onTimeoutNow() {
    if (!host.isLeaving() || owner == null) {
      watch.claim();
    }
  }

  /** T2. The promise was made on learning the record; what is left is to report the log. */
  private void onFence(NodeId candidate) {
    if (copy.isInstalling()
        || declinesSeat()
        || !replica.rewindCheck.mayReport(() -> onFence(candidate))) {
      return;
    }
    hasReported = true;
    var promise =
        new Message.Promise(
            replica.shard(),
            replica.epoch(),
            replica.record().version(),
            replica.incarnation,
            copy.log().history(),
            replica.rewindCheck.trust());
    // Sync first: the candidate counts what is reported as a copy on this disk.
    copy.afterSync(() -> host.send(candidate, promise));
  }

  /** A small shard would have moved here before its owner heard that this disk is short. */
  private boolean declinesSeat() {
    NodeId self = host.self.node();
    return !hasReported
        && copy.log().end() == 0
        && host.isShortOfDisk(self)
        && !replica.record().electors().contains(self);
  }

  private void onAppend(NodeId from, Message.Append append) {
    if (copy.isInstalling() || !admit(from, append.to(), lastPointUpTo(copy.committed(), append))) {
      return;
    }
    ShardLog log = copy.log();
    LogPoint previous = append.previous();
    awaitsDisk = awaitsDisk && !host.diskRoom.hasRoomForEntries();
    if (awaitsDisk && previous.position() > log.end()) {
      echoOnly(from, append); // A rejection would only bring the same entries again.
      return;
    }
    // What lies before the base is committed, so every owner has the same there.
    if (previous.position() >= log.base().position() && !log.contains(previous)) {
      host.send(from, new Message.AppendRejected(replica.shard(), replica.epoch()));
      return;
    }
    if (wouldCutTail(append) && !replica.mayYieldTo(from)) {
      return; // The owner will offer these again.
    }
    if (host.copies.isStoreBehind(copy)) {
      // At one apply a period, like its owner, it would never gain on a shard that is always full.
      host.copies.applySoon();
      return; // The owner will offer these again.
    }
    boolean areLast = previous.position() + append.entries().size() >= append.committed();
    awaitsDisk = !host.diskRoom.take(append.entries(), areLast);
    if (awaitsDisk) {
      echoOnly(from, append);
      return;
    }
    watch.onAppend();
    replica.onOwnerProven();
    accept(previous.position(), append.entries());
    copy.advanceCommitted(Math.min(append.committed(), matched));
    copy.retained().retainAfter(append.retainAfter());
    logSource.stop(); // The candidate has become the owner.
    replica.rewindCheck.stop();
    replica.fetcher.end();
    owner = from;
    round = Math.max(round, append.round());
    trustAt = append.trustAt();
    if (append.entries().isEmpty()) {
      mark = Math.max(mark, append.committed());
      lastAck = null;
    }
    if (append.isAwaited()) {
      awaited = matched;
      host.hurrySync();
      replica.flushSoon();
    } else {
      copy.writeLingering();
    }
  }

  /** G3 asks only whether the epoch is still the newest, which takes no disk. */
  private void echoOnly(NodeId from, Message.Append append) {
    watch.onAppend();
    owner = from;
    round = Math.max(round, append.round());
    lastAck = null;
    replica.flushSoon();
  }

  private void onCopyFrom(NodeId from, Message.CopyFrom order) {
    if (admit(from, order.request().to(), null)) {
      if (!mayBeReplacedFor(from)) {
        replica.fetcher.end();
      }
      replica.fetcher.onOrder(from, order);
    }
  }

  private void onSnapshotPart(Peer from, Message.SnapshotPart part) {
    if (replica.fetcher.fetchesFrom(from)) {
      if (admit(from.node(), part.to(), part.last())) {
        replica.fetcher.onPart(from, part);
      }
      return;
    }
    // A candidate that gave up may still hear from its log's sources, whose parts must not be
    // mixed.
    if (!from.equals(replica.record().owner()) || !admit(from.node(), part.to(), part.last())) {
      return;
    }
    if (mayBeReplacedFor(from.node())) {
      logSource.stop();
      replica.fetcher.end();
      snapshots.onPart(from.node(), part);
    }
  }

  /** Nothing is given up if the owner's log is known to hold all of this one. */
  private boolean mayBeReplacedFor(NodeId sender) {
    return matched >= copy.log().end() || replica.mayYieldTo(sender);
  }

  /** Whether this copy is the one that the owner means, and fits a point of the owner's log. */
  private boolean admit(NodeId from, Message.Addressee to, @Nullable LogPoint theirs) {
    if (!replica.isAddressee(to)) {
      if (to.run() == host.self.run()) {
        onFence(from); // The owner has yet to hear that this copy has started afresh.
      }
      return false;
    }
    if (theirs != null && copy.contradicts(theirs)) {
      if (replica.mayYieldTo(from)) {
        replica.disown();
      }
      return false;
    }
    return true;
  }

  /** Logs that share a point are the same up to it, so one point speaks for a whole append. */
  private static LogPoint lastPointUpTo(long position, Message.Append append) {
    LogPoint previous = append.previous();
    int count = Math.clamp(position - previous.position(), 0, append.entries().size());
    return count == 0
        ? previous
        : new LogPoint(append.entries().get(count - 1).epoch(), previous.position() + count);
  }

  private boolean wouldCutTail(Message.Append append) {
    ShardLog log = copy.log();
    LogPoint last = lastPointUpTo(log.end(), append);
    return last.position() > log.base().position() && !log.contains(last);
  }

  private void accept(long after, List<Entry> entries) {
    ShardLog log = copy.log();
    long position = after;
    for (Entry entry : entries) {
      position++;
      if (position <= log.end()) {
        if (position <= log.base().position() || log.pointAt(position).epoch() == entry.epoch()) {
          continue;
        }
        // T4: an earlier owner wrote this, and it never became committed.
        copy.truncateAfter(position - 1);
        replica.report(ReplicaEvent.Kind.TAIL_CUT);
      }
      copy.append(entry);
    }
    matched = Math.max(matched, position);
  }

  @Override
  public void onProgress() {
    if (lastAck == null || lastAck.position() < awaited || lastAck.trust() != Trust.TRUSTED) {
      replica.flushSoon();
    } else if (owner != null && !isAckLingering && lastAck.position() < copy.synced()) {
      isAckLingering = true;
      host.piggyback.add(owner, this::sendLingeringAck);
    }
  }

  private void sendLingeringAck() {
    isAckLingering = false;
    if (replica.hasRole(this)) {
      acknowledge(host::sendLingering);
    }
  }

  @Override
  public void flush() {
    acknowledge(host::send);
  }

  private void acknowledge(BiConsumer<NodeId, Message> sender) {
    if (owner == null) {
      return;
    }
    long position = Math.min(matched, copy.synced());
    replica.trustIf(position >= trustAt);
    var ack =
        new Message.Ack(
            replica.shard(),
            replica.epoch(),
            replica.incarnation,
            position,
            round,
            mark,
            copy.trust());
    if (!ack.equals(lastAck)) {
      lastAck = ack;
      sender.accept(owner, ack);
    }
  }

  @Override
  public void onOwnerHeard(Hearings.Hearing hearing) {
    watch.onOwnerHeard(hearing);
  }

  @Override
  public void onLinkClosed(NodeId node) {
    watch.onLinkClosed(node);
  }

  @Override
  public void tick() {
    watch.tick();
    if (owner != null && watch.hearsOwner()) {
      replica.ranking.offerTo(owner);
    }
  }

  @Override
  public void checkInvariants() {
    Invariant.check(matched <= copy.log().end(), "a follower has cut off its owner's entries");
    Invariant.check(awaited <= matched, "a follower owes word of entries that it lacks");
    Invariant.check(!copy.hasReaders(), "a follower's store is being read");
  }

  @Override
  public boolean isAtRest() {
    return watch.isAtRest();
  }

  @Override
  public void end() {
    watch.stopDoubting();
    snapshots.abandon();
    logSource.stop();
  }
}
