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
  private final Generation generation;
  private final @Nullable ShardMetadata[] records;
  private final @Nullable ShardMetadata[] vouched;
  private final List<Consumer<ShardMetadata>> listeners = new ArrayList<>();

  /** For a cluster whose coordinator has never been rebuilt. */
  public ShardMap(int shardCount) {
    this(shardCount, Generation.FIRST);
  }

  public ShardMap(int shardCount, Generation generation) {
    this.generation = generation;
    records = new ShardMetadata[shardCount];
    vouched = new ShardMetadata[shardCount];
  }

  /** Returns a map with the present records, which learns no more and so stays as it is. */
  public ShardMap snapshot() {
    var copy = new ShardMap(records.length, generation);
    System.arraycopy(records, 0, copy.records, 0, records.length);
    System.arraycopy(vouched, 0, copy.vouched, 0, vouched.length);
    return copy;
  }

  /** That of all the records. */
  public Generation generation() {
    return generation;
  }

  public int shardCount() {
    return records.length;
  }

  /** The shard whose range holds {@code hash}, taken as unsigned. */
  public int shardOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, records.length);
  }

  public @Nullable ShardMetadata record(int shard) {
    return records[shard];
  }

  /**
   * Takes a record from anywhere, and tells the listeners if it is news. A higher version is not
   * enough, since a coordinator that was rolled back counts versions a second time (D7).
   */
  public void learn(ShardMetadata record) {
    if (record.shard() >= records.length) {
      throw new MalformedException("no such shard: " + record.shard());
    }
    if (isNews(record, records[record.shard()])) {
      records[record.shard()] = record;
      listeners.forEach(listener -> listener.accept(record));
    }
  }

  /**
   * Takes a record that this node has from the coordinator itself. Only those have been checked
   * against a rollback: a peer's may be of a second history that has overtaken the true one (D7).
   */
  public void learnFromCoordinator(ShardMetadata record) {
    if (isNews(record, vouched[record.shard()])) {
      vouched[record.shard()] = record;
    }
    learn(record);
  }

  /** Whether the coordinator itself has shown this node that record, or one made from it. */
  public boolean isVouchedFor(ShardMetadata record) {
    ShardMetadata shown = vouched[record.shard()];
    return shown != null && shown.mayFollow(record);
  }

  /** The same for the record's epoch and owner, whatever has changed within that epoch. */
  public boolean isEpochVouchedFor(ShardMetadata record) {
    ShardMetadata shown = vouched[record.shard()];
    return shown != null && shown.epoch() == record.epoch() && record.mayFollow(shown);
  }

  public void onChange(Consumer<ShardMetadata> listener) {
    listeners.add(listener);
  }

  private static boolean isNews(ShardMetadata record, @Nullable ShardMetadata known) {
    return known == null || (known.version() < record.version() && record.mayFollow(known));
  }
}
