package dev.holdfast.server.node;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds how much an owner may write before some shard of its own has no majority with room. For the
 * loop only.
 */
final class SpareDisks {
  /** Alone it is a question. An answer adds what its sender has to spare. */
  static final byte PROTOCOL = (byte) 246;

  private static final int LINK_VERSION = 11;

  private final NodeId self;
  private final Network network;
  private final Supplier<List<ShardStatus>> replicas;
  private final Map<NodeId, Long> spareBytesByPeer = new HashMap<>();
  private long ownSpareBytes = Long.MAX_VALUE;

  SpareDisks(NodeId self, Network network, Supplier<List<ShardStatus>> replicas) {
    this.self = self;
    this.network = network;
    this.replicas = replicas;
  }

  /** Returns the room by the last answers, or by this node's own disk unless it is to ask again. */
  long review(long spareBytes, boolean asksFollowers) {
    ownSpareBytes = Math.max(0, spareBytes);
    List<List<NodeId>> shards = asksFollowers ? votersOfOwnShards() : List.of();
    Set<NodeId> followers =
        shards.stream()
            .flatMap(List::stream)
            .filter(it -> !it.equals(self))
            .collect(Collectors.toSet());
    spareBytesByPeer.keySet().retainAll(followers);
    followers.forEach(this::ask);
    return shards.stream().mapToLong(this::spareBytesOfMajority).reduce(ownSpareBytes, Math::min);
  }

  void ask(NodeId node) {
    if (network.speaks(node, LINK_VERSION)) {
      network.sendLingering(node, new byte[] {PROTOCOL});
    }
  }

  /** Returns what the sender has to spare, if this is its answer. */
  OptionalLong onFrame(NodeId from, byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    if (in.hasMore()) {
      long bytes = in.number();
      spareBytesByPeer.put(from, bytes);
      return OptionalLong.of(bytes);
    }
    network.sendLingering(from, new Encoder().raw(frame).number(ownSpareBytes).toBytes());
    return OptionalLong.empty();
  }

  private List<List<NodeId>> votersOfOwnShards() {
    return replicas.get().stream()
        .filter(ShardStatus::serving)
        .map(it -> it.record().voters().stream().map(ReplicaId::node).toList())
        .distinct()
        .toList();
  }

  private long spareBytesOfMajority(List<NodeId> voters) {
    long[] leastFirst =
        voters.stream()
            .mapToLong(it -> spareBytesByPeer.getOrDefault(it, ownSpareBytes))
            .sorted()
            .toArray();
    return leastFirst[(leastFirst.length - 1) / 2];
  }
}
