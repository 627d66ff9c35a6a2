package dev.holdfast.testkit;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.queue.WakeRows;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.simulator.disk.ShardState;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Witness;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Reads the stores for the next timer, since a node keeps only the imminent ones in memory. */
final class Agenda implements Witness {
  private final Cluster cluster;
  private final Map<Integer, ShardState> newestByShard = new TreeMap<>();

  Agenda(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public boolean followsCommits() {
    return false;
  }

  @Override
  public void stored(NodeId node, int shard, ShardState state) {
    newestByShard.merge(
        shard, state, (known, _) -> known.through().compareTo(state.through()) > 0 ? known : state);
  }

  /** Whether the stores have all that has been written. */
  boolean isCurrent() {
    for (int shard = 0; shard < cluster.layout().shards(); shard++) {
      ShardState state = newestByShard.get(shard);
      if (state == null
          || cluster.service(shard).filter(it -> it.end().equals(state.through())).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Returns a time before which no timer fires. It may have passed. */
  long nextDueMillis() {
    long next = Long.MAX_VALUE;
    for (ShardState state : newestByShard.values()) {
      byte[] row = state.firstKeyFrom(Layout.WAKE.bytes());
      while (row != null && new Key(row).isBelow(Layout.WAKE.end())) {
        next = Math.min(next, WakeRows.timersDueMillis(Objects.requireNonNull(state.get(row))));
        row = state.firstKeyFrom(new Key(row).successor().bytes());
      }
    }
    return next;
  }
}
