package dev.holdfast.replication.recovery;

import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.port.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Rule D8: before a node starts, it applies all that its log shows to be committed, a bite at a
 * time. Only the undecided entries are then left to hold and to copy forward, however long the log
 * is.
 */
public final class Reapply {
  private static final long BITE_BYTES = 1 << 20;

  private final Consumer<List<Store.Apply>> store;
  private final SortedMap<Integer, LogPoint> applied;
  private List<Store.Apply> bite = new ArrayList<>();
  private long biteBytes;

  private Reapply(FoundDisk disk, Consumer<List<Store.Apply>> store) {
    this.store = store;
    applied = new TreeMap<>(disk.applied());
  }

  /**
   * Returns the disk as it is afterwards. A crash meanwhile loses nothing, since the log stays.
   *
   * @param store returns once it has applied what it is given
   */
  public static FoundDisk into(Consumer<List<Store.Apply>> store, FoundDisk disk) {
    var reapply = new Reapply(disk, store);
    Replay.of(disk, reapply::apply);
    reapply.handOver();
    return new FoundDisk(
        disk.checkpoint(),
        reapply.applied,
        disk.records(),
        disk.logEnd(),
        disk.damaged(),
        disk.shelf());
  }

  private void apply(int shard, ShardLog log, long committed) {
    while (log.base().position() < committed) {
      long after = log.base().position();
      List<Entry> entries = log.slice(after, committed, BITE_BYTES);
      LogPoint through = log.pointAt(after + entries.size());
      bite.add(new Store.Apply(shard, entries.stream().map(Entry::changes).toList(), through));
      biteBytes += log.weight(after, through.position());
      applied.put(shard, through);
      log.dropThrough(through.position());
      if (biteBytes >= BITE_BYTES) {
        handOver();
      }
    }
  }

  private void handOver() {
    if (!bite.isEmpty()) {
      store.accept(bite);
      bite = new ArrayList<>();
      biteBytes = 0;
    }
  }
}
