package dev.holdfast.replication.recovery;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.Shelf;
import dev.holdfast.replication.port.Store;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a starting node found in its data folder. Whoever reads it syncs it first (D5).
 *
 * @param checkpoint the store's last one, or null if the store is new
 * @param applied how far the store has applied each shard that it holds
 * @param records the checkpoint's log, from its offset up to the first record that is not intact.
 *     It may be longer than the heap, so it is read anew each time, and only until the first
 *     checkpoint
 * @param logEnd the offset after the last of {@code records}
 * @param damaged the log is missing, or shows that it once went on past {@code logEnd}, further
 *     than a torn last write would explain; or the disk is known to be an old copy
 * @param shelf takes the entries that a replay has no memory for, or null if there is no such limit
 */
public record FoundDisk(
    Store.@Nullable Checkpoint checkpoint,
    SortedMap<Integer, LogPoint> applied,
    Iterable<byte[]> records,
    long logEnd,
    boolean damaged,
    @Nullable Shelf shelf) {
  /** A disk whose log is all in memory. */
  public FoundDisk(
      Store.@Nullable Checkpoint checkpoint,
      SortedMap<Integer, LogPoint> applied,
      List<byte[]> records,
      long logEnd,
      boolean damaged) {
    this(checkpoint, applied, records, logEnd, damaged, null);
  }

  public static FoundDisk empty() {
    return new FoundDisk(null, new TreeMap<>(), List.of(), 0, false);
  }

  /** Whether the disk lacks some of what {@code run} had synced. */
  boolean isBehind(long run, long syncedEnd) {
    return lastRun() < run || (lastRun() == run && logEnd < syncedEnd);
  }

  /** The same disk, known to be an old copy (D9). */
  public FoundDisk rolledBack() {
    return new FoundDisk(checkpoint, applied, records, logEnd, true, shelf);
  }

  /** The shards of which the disk has a copy, be it only in the log. */
  public Set<Integer> shardsHeld() {
    var logged = new TreeSet<Integer>();
    for (byte[] bytes : records) {
      switch (LogRecord.decode(bytes)) {
        case LogRecord.Appended appended -> logged.add(appended.shard());
        case LogRecord.Dropped dropped -> logged.remove(dropped.shard());
        default -> {}
      }
    }
    logged.addAll(applied.keySet());
    return logged;
  }

  /**
   * The shards whose copy has entries, but none from the epoch of its remembered record. That
   * record may be a peer's, of a second history, which has yet to overwrite the copy (D7).
   */
  public Set<Integer> shardsBehindTheirRecords() {
    var epochs = new TreeMap<Integer, Long>();
    var behind = new TreeSet<Integer>();
    applied.forEach((shard, point) -> epochs.put(shard, point.epoch()));
    for (byte[] bytes : records) {
      switch (LogRecord.decode(bytes)) {
        case LogRecord.Appended(int shard, _, List<Entry> entries) when !entries.isEmpty() ->
            epochs.merge(shard, entries.getLast().epoch(), Math::max);
        case LogRecord.Dropped(int shard) -> epochs.remove(shard);
        default -> {}
      }
    }
    for (ShardMetadata record : Remembered.on(this).records()) {
      long epoch = epochs.getOrDefault(record.shard(), 0L);
      if (epoch > 0 && epoch < record.epoch()) {
        behind.add(record.shard());
      }
    }
    return behind;
  }

  /** The latest run that the disk shows, or 0. */
  public long lastRun() {
    return checkpoint == null ? 0 : checkpoint.run();
  }
}
