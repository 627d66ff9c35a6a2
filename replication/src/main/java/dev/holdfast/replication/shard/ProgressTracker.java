package dev.holdfast.replication.shard;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.copy.ReplicaLog;
import dev.holdfast.replication.copy.RetainedLog;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Trust;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An owner's {@link FollowerProgress} for each other member, and the majorities that they add up
 * to.
 */
final class ProgressTracker {
  private final Replica replica;
  private final Host host;
  private final OwnersLog log;

  /** Those whose acknowledgments have last made a majority come first. */
  private final SequencedMap<NodeId, FollowerProgress> byNode = new LinkedHashMap<>();

  /** The first members that have yet to acknowledge this epoch, even if they have left since. */
  private final List<NodeId> unheard;

  private final long beganAt;

  ProgressTracker(Replica replica, OwnersLog log) {
    this.log = log;
    this.replica = replica;
    this.host = replica.host;
    unheard = new ArrayList<>(replica.record().members());
    unheard.removeIf(host::isSelf);
    beganAt = host.now();
  }

  /** Ships to the record's members from now on, and tells those who were or are among them. */
  void followRecord() {
    ShardMetadata record = replica.record();
    host.sendToOthers(byNode.keySet(), new Message.MetadataUpdate(record));
    List<NodeId> members = record.members();
    for (NodeId node : List.copyOf(byNode.keySet())) {
      if (!members.contains(node)) {
        Objects.requireNonNull(byNode.remove(node)).end();
      }
    }
    for (NodeId member : members) {
      if (!host.isSelf(member)) {
        byNode.computeIfAbsent(member, _ -> new FollowerProgress(replica, member, this::donor));
      }
    }
  }

  boolean hasHeardFromAll() {
    return unheard.isEmpty();
  }

  /** Returns whether a node may yet take itself for the owner, and start a call. */
  boolean mayStillCall(NodeId node) {
    return unheard.contains(node) && !host.hasPassed(Ownership.FORMER_OWNER_NANOS_MAX, beganAt);
  }

  void onMessage(Peer from, Message.AboutShard message) {
    if (message instanceof Message.Ack ack && ack.epoch() == replica.epoch()) {
      unheard.remove(from.node());
    }
    FollowerProgress follower = byNode.get(from.node());
    if (follower != null) {
      follower.onMessage(from, message);
    } else {
      host.send(from.node(), new Message.MetadataUpdate(replica.record()));
    }
  }

  void onNewRun(Peer peer) {
    FollowerProgress follower = byNode.get(peer.node());
    if (follower != null) {
      follower.forget();
    }
  }

  void askToSaveRecord() {
    byNode.values().forEach(FollowerProgress::askToSaveRecord);
  }

  void stop() {
    byNode.values().forEach(FollowerProgress::end);
    replica.copy.retained().pinAfter(RetainedLog.NO_PIN);
    replica.copy.limitWrites(ReplicaLog.NO_LIMIT);
  }

  void checkInvariants() {
    byNode.values().forEach(FollowerProgress::checkInvariants);
  }

  void ship(long round) {
    reviewDisks();
    for (FollowerProgress follower : byNode.values()) {
      follower.ship(round);
    }
  }

  /**
   * Ships at once only to the quickest members that make a majority with this node. The others
   * linger, and are then given to {@code later}. If any member is not steady, none lingers.
   */
  void shipToMajority(long round, Consumer<FollowerProgress> later) {
    reviewDisks();
    int needed =
        byNode.values().stream().allMatch(FollowerProgress::isSteady)
            ? (byNode.size() + 1) / 2
            : byNode.size();
    for (FollowerProgress follower : byNode.values()) {
      if (needed-- > 0) {
        follower.ship(round);
      } else {
        follower.linger(later);
      }
    }
  }

  /** The member's acknowledgment has completed a majority. */
  void prefer(NodeId member) {
    FollowerProgress follower = byNode.get(member);
    if (follower != null) {
      byNode.putFirst(member, follower);
    }
  }

  void tick() {
    reviewDisks();
    ReplicaLog copy = replica.copy;
    long retainAfter = Math.min(copy.committed(), log.keptAfter());
    long pinAfter = RetainedLog.NO_PIN;
    long writableBytes = ReplicaLog.NO_LIMIT;
    for (FollowerProgress follower : byNode.values()) {
      follower.tick();
      writableBytes = Math.min(writableBytes, follower.writableBytes());
      // Once part of what a follower needs is gone, the rest is of no use to it.
      if (follower.needsAfter() >= copy.log().base().position()) {
        retainAfter = Math.min(retainAfter, follower.needsAfter());
        if (follower.pinsEntries()) {
          pinAfter = Math.min(pinAfter, follower.needsAfter());
        }
      }
    }
    copy.retained().retainAfter(retainAfter);
    copy.retained().pinAfter(pinAfter);
    copy.limitWrites(writableBytes);
  }

  boolean isAtRest() {
    for (FollowerProgress follower : byNode.values()) {
      if (!follower.isAtRest()) {
        return false;
      }
    }
    return true;
  }

  /** Whether some member waits for a snapshot, and no other needs anything. */
  boolean onlyAwaitsTurns() {
    return isAtRest() && byNode.values().stream().anyMatch(FollowerProgress::isQueued);
  }

  void hurry() {
    byNode.values().forEach(FollowerProgress::hurry);
  }

  void onWake() {
    byNode.values().forEach(FollowerProgress::observeRecency);
  }

  /**
   * If this owner is busy, returns the sound follower on which its majorities depend least. A
   * smaller one can barely follow, and would send slowly while the shard waits for it.
   */
  private Optional<NodeId> donor() {
    return byNode.sequencedKeySet().reversed().stream()
        .filter(
            node -> replica.traffic.isBusy() && hasCaughtUp(node) && !host.probation.includes(node))
        .filter(node -> host.capacityOf(node) >= host.capacityOf(host.self.node()))
        .flatMap(node -> Optional.ofNullable(trustedDisk(node)).stream())
        .filter(this::isInSync)
        .map(ReplicaId::node)
        .findFirst();
  }

  /** The highest value that a majority of each electorate has reached, given this node's own. */
  long majority(
      List<List<ReplicaId>> electorates, long own, ToLongFunction<FollowerProgress> theirs) {
    long reached = Long.MAX_VALUE;
    for (List<ReplicaId> voters : electorates) {
      long[] values = new long[voters.size()];
      for (int i = 0; i < values.length; i++) {
        ReplicaId voter = voters.get(i);
        if (voter.equals(trustedDisk(voter.node()))) {
          FollowerProgress follower = byNode.get(voter.node());
          values[i] = follower == null ? own : theirs.applyAsLong(follower);
        }
      }
      Arrays.sort(values);
      reached = Math.min(reached, values[(values.length - 1) / 2]);
    }
    return reached;
  }

  boolean hearsFromMajority(List<List<ReplicaId>> electorates) {
    return electorates.stream().allMatch(voters -> holdsForMost(voters, this::isHeard));
  }

  /** Whether most voters are heard, by the same test, and have nothing to catch up with. */
  boolean hasSoundMajority() {
    return holdsForMost(
        replica.record().voters(),
        voter -> {
          FollowerProgress follower = byNode.get(voter.node());
          return isHeard(voter)
              && voter.equals(trustedDisk(voter.node()))
              && (follower == null || follower.lacksLittle());
        });
  }

  /**
   * F2. Whether a member lacks room, and the shard can do without it. One that has been spared is
   * behind, so it is not called back when the others run out too, but only when they fail.
   */
  boolean maySpare(NodeId member) {
    if (!host.isOutOfDisk(member) && !host.misfits.includes(replica.shard(), member)) {
      return false;
    }
    Predicate<NodeId> lacksRoom = isSpared(member) ? this::isSpared : host::isOutOfDisk;
    Predicate<ReplicaId> counts =
        voter -> !voter.node().equals(member) && !lacksRoom.test(voter.node()) && follows(voter);
    return replica.isServing()
        && replica.record().electorates().stream().allMatch(it -> holdsForMost(it, counts));
  }

  void onMisfit(NodeId member) {
    FollowerProgress follower = byNode.get(member);
    if (follower != null) {
      follower.onMisfit();
    }
  }

  private void reviewDisks() {
    byNode.forEach((node, follower) -> follower.setSparable(maySpare(node)));
  }

  private boolean isSpared(NodeId member) {
    FollowerProgress follower = byNode.get(member);
    return follower != null && follower.isSpared();
  }

  private boolean follows(ReplicaId voter) {
    FollowerProgress follower = byNode.get(voter.node());
    return isHeard(voter)
        && voter.equals(trustedDisk(voter.node()))
        && (follower == null || follower.isStreaming());
  }

  private boolean isHeard(ReplicaId voter) {
    return host.liveness.isUp(voter.node()) || host.isReceiving(voter.node());
  }

  private static boolean holdsForMost(List<ReplicaId> voters, Predicate<ReplicaId> test) {
    return voters.stream().filter(test).count() > voters.size() / 2;
  }

  /** The disk that a member now has, if it is known to be trusted. No other counts (D3). */
  @Nullable ReplicaId trustedDisk(NodeId member) {
    if (host.isSelf(member)) {
      return replica.copy.trust() == Trust.TRUSTED ? host.self.replica() : null;
    }
    FollowerProgress follower = byNode.get(member);
    return follower == null ? null : follower.trustedDisk();
  }

  /** The run of a member that is being counted, or 0. */
  long runOf(NodeId member) {
    FollowerProgress follower = byNode.get(member);
    return follower == null ? host.self.run() : follower.run();
  }

  /** Whether that very disk is up, trusted and close behind. */
  boolean isInSync(ReplicaId seat) {
    FollowerProgress follower = byNode.get(seat.node());
    return seat.equals(trustedDisk(seat.node())) && (follower == null || follower.isCloseBehind());
  }

  boolean isLeftBehind(NodeId member) {
    FollowerProgress follower = byNode.get(member);
    return follower != null && follower.isLeftBehind();
  }

  /** A disk that an earlier owner made trusted may lack what its predecessor took from this one. */
  boolean hasCaughtUp(NodeId member) {
    FollowerProgress follower = byNode.get(member);
    return follower == null || follower.hasCaughtUp();
  }
}
