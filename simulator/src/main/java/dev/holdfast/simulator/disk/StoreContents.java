package dev.holdfast.simulator.disk;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a store holds at one moment. */
final class StoreContents {
  private final TreeMap<Integer, ShardState> shards = new TreeMap<>();
  private Store.@Nullable Checkpoint checkpoint;

  @Nullable ShardState shard(int shard) {
    return shards.get(shard);
  }

  Store.@Nullable Checkpoint checkpoint() {
    return checkpoint;
  }

  SortedMap<Integer, LogPoint> applied() {
    var applied = new TreeMap<Integer, LogPoint>();
    shards.forEach((shard, state) -> applied.put(shard, state.through()));
    return applied;
  }

  void apply(List<Store.Apply> applies) {
    for (Store.Apply apply : applies) {
      ShardState state = shards.computeIfAbsent(apply.shard(), _ -> new ShardState());
      apply.changes().forEach(state::apply);
      state.reach(apply.through());
    }
  }

  void record(Store.Checkpoint checkpoint) {
    this.checkpoint = checkpoint;
  }

  void install(int shard, ShardState state) {
    shards.put(shard, state.copy());
  }

  void drop(int shard) {
    shards.remove(shard);
  }

  StoreContents copy() {
    var copy = new StoreContents();
    shards.forEach(copy::install);
    copy.checkpoint = checkpoint;
    return copy;
  }
}
