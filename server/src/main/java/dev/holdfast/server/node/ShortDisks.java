package dev.holdfast.server.node;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.port.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Knows which nodes are short of disk, and so which shards must refuse clients' writes. Copies fill
 * together, so a shard that took writes to the end would lose all its nodes at once. For the loop
 * only.
 */
final class ShortDisks {
  /** The only byte of the frame by which a node says that it is short. */
  static final byte PROTOCOL = (byte) 251;

  /** Reviews are counted and not timed, so a pause of this process forgets nothing. */
  private static final int REVIEWS_REMEMBERED = 5;

  private final Network network;
  private final Supplier<List<ShardStatus>> replicas;
  private final Map<NodeId, Integer> reviewsLeft = new HashMap<>();

  ShortDisks(Network network, Supplier<List<ShardStatus>> replicas) {
    this.network = network;
    this.replicas = replicas;
  }

  /** Tells all who might own a shard of this node's, which includes itself. */
  void announce() {
    replicas.get().stream()
        .flatMap(it -> it.record().electors().stream())
        .distinct()
        .forEach(node -> network.send(node, Network.Lane.LIVE, new byte[] {PROTOCOL}));
  }

  void onAnnounced(NodeId node) {
    reviewsLeft.put(node, REVIEWS_REMEMBERED);
  }

  /** Call it as often as nodes announce. Returns the served shards that must refuse writes. */
  Set<Integer> review() {
    reviewsLeft.replaceAll((_, left) -> left - 1);
    reviewsLeft.values().removeIf(left -> left < 0);
    return refusing();
  }

  /** Like {@link #review}, but it may be called at any time, since it forgets nothing. */
  Set<Integer> refusing() {
    if (reviewsLeft.isEmpty()) {
      return Set.of();
    }
    return replicas.get().stream()
        .filter(it -> it.serving() && needsShortDisk(it))
        .map(it -> it.record().shard())
        .collect(Collectors.toUnmodifiableSet());
  }

  /** A minority is left to fill up and stop, since its shard goes on without it. */
  private boolean needsShortDisk(ShardStatus shard) {
    List<ReplicaId> voters = shard.record().voters();
    long roomy = shard.inSync().stream().filter(it -> !reviewsLeft.containsKey(it)).count();
    return roomy <= voters.size() / 2
        && voters.stream().anyMatch(it -> reviewsLeft.containsKey(it.node()));
  }
}
