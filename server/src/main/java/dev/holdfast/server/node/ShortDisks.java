package dev.holdfast.server.node;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.port.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Knows which nodes are short of disk to some degree, and so which shards must refuse writes.
 * Copies fill together, so a shard that took writes to the end would lose all its nodes at once.
 * For the loop only.
 */
final class ShortDisks {
  /** The first byte of the frames by which a node tells of its disk. */
  static final byte PROTOCOL = (byte) 251;

  /** How bad a disk is. One that is exhausted says that it is short too. */
  enum Degree {
    SHORT,
    /** Link versions before 11 ignore its second byte. */
    EXHAUSTED;

    static Degree of(byte[] frame) {
      return frame.length == 1 ? SHORT : EXHAUSTED;
    }

    byte[] frame() {
      return this == SHORT ? new byte[] {PROTOCOL} : new byte[] {PROTOCOL, 1};
    }
  }

  /** Reviews are counted and not timed, so a pause of this process forgets nothing. */
  private static final int REVIEWS_REMEMBERED = 5;

  private final Degree degree;
  private final NodeId self;
  private final Network network;
  private final Supplier<List<ShardStatus>> replicas;
  private final Consumer<Set<Integer>> refuseWritesIn;
  private final Map<NodeId, Integer> reviewsLeft = new HashMap<>();

  /** {@code refuseWritesIn} is given all the shards that must refuse writes from now on. */
  ShortDisks(
      Degree degree,
      NodeId self,
      Network network,
      Supplier<List<ShardStatus>> replicas,
      Consumer<Set<Integer>> refuseWritesIn) {
    this.degree = degree;
    this.self = self;
    this.network = network;
    this.replicas = replicas;
    this.refuseWritesIn = refuseWritesIn;
  }

  /** Tells all who might own a shard of this node's, which includes itself. */
  void announce() {
    replicas.get().stream()
        .flatMap(it -> it.record().electors().stream())
        .distinct()
        .forEach(node -> network.send(node, Network.Lane.LIVE, degree.frame()));
  }

  /** It acts at once, since the writes until the next review could take all that is left. */
  void onAnnounced(NodeId node) {
    reviewsLeft.put(node, REVIEWS_REMEMBERED);
    refuseWritesIn.accept(refusing());
  }

  /** For a node that is known to have room. It takes effect with the next review. */
  void forget(NodeId node) {
    reviewsLeft.remove(node);
  }

  /** Call it as often as nodes announce. */
  void review() {
    reviewsLeft.replaceAll((_, left) -> left - 1);
    reviewsLeft.values().removeIf(left -> left < 0);
    refuseWritesIn.accept(refusing());
  }

  Set<NodeId> nodes() {
    return Set.copyOf(reviewsLeft.keySet());
  }

  private Set<Integer> refusing() {
    if (reviewsLeft.isEmpty()) {
      return Set.of();
    }
    return replicas.get().stream()
        .filter(this::needsShortDisk)
        .map(it -> it.record().shard())
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * A minority holds up no write, since its shard goes on without it. But an owner writes all to
   * its own disk until it has handed over, which it cannot while the coordinator is away.
   */
  private boolean needsShortDisk(ShardStatus shard) {
    if (degree == Degree.EXHAUSTED && reviewsLeft.containsKey(self)) {
      return true;
    }
    List<ReplicaId> voters = shard.record().voters();
    // A follower may be the owner before the next review, and cannot know who will be in step.
    List<NodeId> inSync =
        shard.serving() ? shard.inSync() : voters.stream().map(ReplicaId::node).toList();
    long roomy = inSync.stream().filter(it -> !reviewsLeft.containsKey(it)).count();
    return roomy <= voters.size() / 2
        && voters.stream().anyMatch(it -> reviewsLeft.containsKey(it.node()));
  }
}
