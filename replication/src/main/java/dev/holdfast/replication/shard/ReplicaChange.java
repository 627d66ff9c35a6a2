package dev.holdfast.replication.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.ReplicaEvent;
import dev.holdfast.replication.cluster.Fork;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An owner's changes to its shard's record, one compare-and-set at a time. Each step is in the
 * record, so whoever owns the shard next carries on from wherever this one is interrupted.
 */
final class ReplicaChange {
  private final Replica replica;
  private final ProgressTracker tracker;

  /** What this owner notes once it is established, if its takeover proved it (D10). */
  private final @Nullable Fork fork;

  /** Each node's last run whose disk got no seat, because a later run had another disk. */
  private final Map<NodeId, Long> refusedRuns = new HashMap<>();

  private List<List<ReplicaId>> electorates;
  private @Nullable ShardMetadata proposed;

  /** Entries up to here may have been committed by the old voters alone. */
  private long jointFrom;

  /** The newest version of the record that is known to be on this node's own disk. */
  private long savedVersion;

  ReplicaChange(Replica replica, ProgressTracker tracker, long barrier, @Nullable Fork fork) {
    this.replica = replica;
    this.tracker = tracker;
    this.fork = fork;
    electorates = replica.record().electorates();
    jointFrom = barrier;
    savedVersion = replica.record().version(); // The candidate has synced since it won.
  }

  /** The sets of which the owner needs a majority, for writes and for rounds. */
  List<List<ReplicaId>> electorates() {
    return electorates;
  }

  boolean isIdle() {
    return proposed == null;
  }

  /** The change removes this node, and an owner must be a voter: one of the next must finish it. */
  boolean awaitsAnotherOwner() {
    List<ReplicaId> next = replica.record().next();
    return !next.isEmpty() && next.stream().noneMatch(v -> replica.host.isSelf(v.node()));
  }

  /** C1. Naming the present voters calls off a change that has not reached C2. */
  boolean plan(List<ReplicaId> voters) {
    ShardMetadata record = replica.record();
    long nodes = voters.stream().map(ReplicaId::node).distinct().count();
    Invariant.check(nodes > 0 && nodes == voters.size(), "voters must be on distinct nodes");
    if (!isIdle() || !record.next().isEmpty()) {
      return false;
    }
    List<ReplicaId> plan = voters.equals(record.voters()) ? List.of() : voters;
    if (!plan.equals(record.planned())) {
      propose(record.planning(plan));
    }
    return true;
  }

  void onRecord() {
    // An older change may be heard of again after C2 was asked for, and must not undo its rule.
    if (proposed == null || replica.record().version() >= proposed.version()) {
      electorates = replica.record().electorates();
    }
    if (!replica.record().next().isEmpty()) {
      long version = replica.record().version();
      replica.copy.afterSync(() -> savedVersion = version);
      tracker.askToSaveRecord();
    }
  }

  void advance(boolean established) {
    if (!isIdle() || reseat() || !established) {
      return;
    }
    ShardMetadata record = replica.record();
    if (record.isRecovering()) {
      propose(record.recovered());
    } else if (fork != null && !record.forks().contains(fork)) {
      propose(record.noting(fork));
    } else if (!record.planned().isEmpty() && newcomersHaveCaughtUp(record)) {
      // C2. From before asking: the record may change long before this owner hears that it has.
      ShardMetadata joint = record.joint();
      electorates = joint.electorates();
      jointFrom = replica.copy.log().end();
      propose(joint);
    } else if (!record.next().isEmpty() && !awaitsAnotherOwner() && maySettle()) {
      // C3. The old voters are needed until the new record is seen.
      replica.report(ReplicaEvent.Kind.REPLICAS_CHANGED);
      propose(record.settled());
    }
  }

  /**
   * Gives a seat to its node's new disk, once that is trusted. This needs no joint step: the owner
   * has counted nothing from the old disk since it met the new one, which holds all from before.
   */
  private boolean reseat() {
    ShardMetadata record = replica.record();
    for (ReplicaId seat : record.seats().toList()) {
      ReplicaId disk = tracker.trustedDisk(seat.node());
      if (disk != null && !disk.equals(seat) && maySeat(seat.node())) {
        long run = tracker.runOf(seat.node());
        propose(record.reseated(disk), () -> onReseatingSettled(disk, run));
        return true;
      }
    }
    return false;
  }

  private boolean maySeat(NodeId node) {
    return tracker.hasCaughtUp(node) && tracker.runOf(node) > refusedRuns.getOrDefault(node, 0L);
  }

  /** The run that has replaced a refused one may never be heard, and asking again is in vain. */
  private void onReseatingSettled(ReplicaId disk, long run) {
    if (replica.record().awaitsReseating(disk)) {
      refusedRuns.put(disk.node(), run);
    }
  }

  private boolean newcomersHaveCaughtUp(ShardMetadata record) {
    List<ReplicaId> planned = record.planned();
    // Without a working majority of the new set, the joint step would stop the shard.
    return planned.stream().allMatch(v -> record.voters().contains(v) || tracker.isInSync(v))
        && planned.stream().filter(tracker::isInSync).count() > planned.size() / 2;
  }

  private boolean maySettle() {
    return isCommittedInBoth() && isRecordSavedInBoth() && !awaitsFormerOwner();
  }

  /** A6: once one had lost its seat, no later owner would wait for it to stop sending calls. */
  boolean awaitsFormerOwner() {
    ShardMetadata record = replica.record();
    return !record.next().isEmpty()
        && record.voters().stream()
            .anyMatch(it -> !record.next().contains(it) && tracker.mayStillCall(it.node()));
  }

  /** R2. Otherwise the old voters could tell a rebuild that they are still in charge. */
  private boolean isRecordSavedInBoth() {
    return tracker.majority(electorates, savedVersion, FollowerProgress::savedVersion)
        >= replica.record().version();
  }

  private boolean isCommittedInBoth() {
    return tracker.majority(electorates, replica.copy.synced(), FollowerProgress::acknowledged)
        >= jointFrom;
  }

  private void propose(ShardMetadata record) {
    propose(record, () -> {});
  }

  private void propose(ShardMetadata record, Runnable settled) {
    proposed = record;
    replica.propose(
        record,
        () -> {
          proposed = null;
          settled.run();
        });
  }
}
