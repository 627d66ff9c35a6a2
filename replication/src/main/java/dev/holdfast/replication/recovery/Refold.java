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
 * Rule D8: before a node starts, it folds all that its log shows to be durable, a bite at a time.
 * Only the undecided entries are then left to hold and to copy forward, however long the log is.
 */
public final class Refold {
  private static final long BITE_BYTES = 1 << 20;

  private final Consumer<List<Store.Fold>> store;
  private final SortedMap<Integer, LogPoint> folded;
  private List<Store.Fold> bite = new ArrayList<>();
  private long biteBytes;

  private Refold(FoundDisk disk, Consumer<List<Store.Fold>> store) {
    this.store = store;
    folded = new TreeMap<>(disk.folded());
  }

  /**
   * Returns the disk as it is afterwards. A crash meanwhile loses nothing, since the log stays.
   *
   * @param store returns once it has folded what it is given
   */
  public static FoundDisk into(Consumer<List<Store.Fold>> store, FoundDisk disk) {
    var refold = new Refold(disk, store);
    Replay.of(disk, refold::fold);
    refold.handOver();
    return new FoundDisk(
        disk.checkpoint(),
        refold.folded,
        disk.records(),
        disk.logEnd(),
        disk.damaged(),
        disk.shelf());
  }

  private void fold(int shard, ShardLog log, long durable) {
    while (log.base().position() < durable) {
      long after = log.base().position();
      List<Entry> entries = log.slice(after, durable, BITE_BYTES);
      LogPoint through = log.pointAt(after + entries.size());
      bite.add(new Store.Fold(shard, entries.stream().map(Entry::changes).toList(), through));
      biteBytes += log.weight(after, through.position());
      folded.put(shard, through);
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
