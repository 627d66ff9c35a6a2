package dev.holdfast.replication.cluster;

import dev.holdfast.replication.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest record that this node has seen of each shard. It is a hint: a stale one costs a hop,
 * never a wrong answer. Only the loop changes it; any thread may read it.
 */
public final class ShardMap {
  private final @Nullable ShardRecord[] records;
  private final List<Consumer<ShardRecord>> listeners = new ArrayList<>();

  public ShardMap(int shardCount) {
    records = new ShardRecord[shardCount];
  }

  public int shardCount() {
    return records.length;
  }

  /** The shard whose range holds {@code hash}, taken as unsigned. */
  public int shardOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, records.length);
  }

  public @Nullable ShardRecord record(int shard) {
    return records[shard];
  }

  /**
   * Takes a record from anywhere, and tells the listeners if it is news. A higher version is not
   * enough, since a coordinator that was rolled back counts versions a second time (D7).
   */
  public void learn(ShardRecord record) {
    if (record.shard() >= records.length) {
      throw new MalformedException("no such shard: " + record.shard());
    }
    ShardRecord known = records[record.shard()];
    if (known == null || (known.version() < record.version() && record.mayFollow(known))) {
      records[record.shard()] = record;
      listeners.forEach(listener -> listener.accept(record));
    }
  }

  public void onChange(Consumer<ShardRecord> listener) {
    listeners.add(listener);
  }
}
