package dev.holdfast.testkit;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.simulator.disk.ShardState;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Witness;
import java.util.Map;
import java.util.TreeMap;

/** Reads the stores for the next timer, since a node keeps only the imminent ones in memory. */
final class Agenda implements Witness {
  private final Cluster cluster;
  private final Map<Integer, ShardState> newestByShard = new TreeMap<>();

  Agenda(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public boolean followsDurability() {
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

  /** Returns when the first timer after that moment is due, or the end of time. */
  long nextDueAfter(long millis) {
    Key from = Layout.TIMERS.number(millis + 1);
    long next = Long.MAX_VALUE;
    for (ShardState state : newestByShard.values()) {
      byte[] first = state.firstKeyFrom(from.bytes());
      if (first != null && new Key(first).isBelow(Layout.TIMERS.end())) {
        next = Math.min(next, Key.readNumber(new Key(first).after(Layout.TIMERS)));
      }
    }
    return next;
  }
}
