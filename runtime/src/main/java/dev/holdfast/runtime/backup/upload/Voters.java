package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sums up the epochs of the shards that this node shares with each peer. If an owner and a voter
 * have the same sum, the voter knows of no later owner for any of them. So one number does the work
 * of a round (G3) for each shard, and an idle shard is not woken. For the loop only.
 */
final class Voters {
  private final NodeId self;
  private final @Nullable ShardMetadata[] records;
  private final Map<NodeId, Long> sumByOwner = new HashMap<>();
  private final Map<NodeId, Long> sumByVoter = new HashMap<>();
  private long ownChanges;

  Voters(NodeId self, ShardMap map) {
    this.self = self;
    records = new ShardMetadata[map.shardCount()];
    for (int shard = 0; shard < records.length; shard++) {
      Optional.ofNullable(map.record(shard)).ifPresent(this::learn);
    }
  }

  /** Returns whether this node has a vote in a shard that has a new owner. */
  boolean learn(ShardMetadata record) {
    ShardMetadata before = records[record.shard()];
    records[record.shard()] = record;
    if (before != null) {
      count(before, -1);
    }
    count(record, 1);
    return (before == null || before.epoch() != record.epoch()) && record.electors().contains(self);
  }

  /** It is 0 if this node has no vote in any of that owner's shards. */
  long sumFor(NodeId owner) {
    return sumByOwner.getOrDefault(owner, 0L);
  }

  boolean agreesWith(NodeId voter, long sum) {
    return sumByVoter.getOrDefault(voter, 0L) == sum;
  }

  /** Counts the changes to the records of this node's own shards. Each voids the earlier sums. */
  long ownChanges() {
    return ownChanges;
  }

  /** Whether these peers and this node are a majority for an ownership. */
  boolean areEnough(Set<NodeId> peers, int shard, long epoch) {
    ShardMetadata record = records[shard];
    return record != null
        && record.epoch() == epoch
        && record.electorates().stream()
            .allMatch(seats ->
                seats.stream()
                        .filter(it -> it.node().equals(self) || peers.contains(it.node()))
                        .count()
                    > seats.size() / 2);
  }

  private void count(ShardMetadata record, int sign) {
    if (record.owner() == null) {
      return;
    }
    long term = sign * mix(mix(record.shard() + 1L) + record.epoch());
    if (record.owner().node().equals(self)) {
      ownChanges++;
      record.electors().forEach(voter -> sumByVoter.merge(voter, term, Long::sum));
    } else if (record.electors().contains(self)) {
      sumByOwner.merge(record.owner().node(), term, Long::sum);
    }
  }

  private static long mix(long value) {
    long mixed = (value ^ (value >>> 31)) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
  }
}
