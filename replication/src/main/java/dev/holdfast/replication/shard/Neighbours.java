package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that share a shard with this one, and the heartbeat that each is owed. Replicas report
 * their changes, so nothing here walks the shards.
 */
public final class Neighbours {
  private final NodeId self;
  private final SortedMap<NodeId, Neighbour> byNode = new TreeMap<>();

  /** What one replica adds to the heartbeats. */
  record Part(ShardMetadata record, boolean isInCharge) {
    /** Most new records change no heartbeat, and making one afresh takes all its shards. */
    boolean addsTheSameAs(Part other) {
      return isInCharge == other.isInCharge
          && record.epoch() == other.record.epoch()
          && record.members().equals(other.record.members());
    }
  }

  private static final class Neighbour {
    final SortedMap<Integer, Message.Serving> lines = new TreeMap<>();
    int shards;
    byte @Nullable [] heartbeat;
  }

  Neighbours(NodeId self) {
    this.self = self;
  }

  public Set<NodeId> nodes() {
    return Collections.unmodifiableSet(byNode.keySet());
  }

  public int shardsSharedWith(NodeId node) {
    Neighbour neighbour = byNode.get(node);
    return neighbour == null ? 0 : neighbour.shards;
  }

  void add(Part part) {
    ShardMetadata record = part.record;
    for (NodeId member : othersIn(record)) {
      Neighbour neighbour = byNode.computeIfAbsent(member, _ -> new Neighbour());
      neighbour.shards++;
      if (part.isInCharge) {
        neighbour.lines.put(record.shard(), new Message.Serving(record.shard(), record.epoch()));
        neighbour.heartbeat = null;
      }
    }
  }

  void remove(Part part) {
    for (NodeId member : othersIn(part.record)) {
      Neighbour neighbour = Objects.requireNonNull(byNode.get(member));
      if (--neighbour.shards == 0) {
        byNode.remove(member);
      } else if (part.isInCharge) {
        neighbour.lines.remove(part.record.shard());
        neighbour.heartbeat = null;
      }
    }
  }

  /** {@code outOfMemoryRun} is the same throughout a run. */
  byte[] heartbeatFor(NodeId node, long outOfMemoryRun) {
    Neighbour neighbour = Objects.requireNonNull(byNode.get(node));
    if (neighbour.heartbeat == null) {
      var heartbeat = new Message.Heartbeat(List.copyOf(neighbour.lines.values()), outOfMemoryRun);
      neighbour.heartbeat = MessageCodec.encode(heartbeat);
    }
    return neighbour.heartbeat;
  }

  private List<NodeId> othersIn(ShardMetadata record) {
    return record.members().stream().filter(member -> !member.equals(self)).toList();
  }
}
