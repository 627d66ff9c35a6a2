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

  SortedMap<Integer, LogPoint> folded() {
    var folded = new TreeMap<Integer, LogPoint>();
    shards.forEach((shard, state) -> folded.put(shard, state.through()));
    return folded;
  }

  void fold(List<Store.Fold> folds) {
    for (Store.Fold fold : folds) {
      ShardState state = shards.computeIfAbsent(fold.shard(), _ -> new ShardState());
      fold.changes().forEach(state::apply);
      state.reach(fold.through());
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
