package dev.holdfast.simulator.disk;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.LogRecord;
import dev.holdfast.replication.recovery.Trust;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The entries that are beyond doubt on a disk: flushed in the store, or synced in the log that a
 * restart would read. It is worked out from the bytes, and asks the node nothing.
 */
public final class Survivors {
  private static final class Shard {
    final long applied;
    final List<Long> epochs = new ArrayList<>();
    Trust trust = Trust.LOST;
    @Nullable ShardMetadata record;

    Shard(long applied) {
      this.applied = applied;
    }

    long end() {
      return applied + epochs.size();
    }

    void cutAfter(long position) {
      epochs.subList(Math.clamp(position - applied, 0, epochs.size()), epochs.size()).clear();
    }
  }

  private final Map<Integer, Shard> shards = new HashMap<>();
  private long offset;

  Survivors(Map<Integer, LogPoint> applied, long offset) {
    this.offset = offset;
    applied.forEach((shard, through) -> shards.put(shard, new Shard(through.position())));
  }

  /** Whether the disk has the log up to {@code point}. What a store has is checked elsewhere. */
  public boolean include(int shard, LogPoint point) {
    Shard held = shard(shard);
    long position = point.position();
    return position <= held.applied
        || (position <= held.end()
            && held.epochs.get((int) (position - held.applied - 1)) == point.epoch());
  }

  public long end(int shard) {
    return shard(shard).end();
  }

  /** The last verdict that the node has saved on its copy. */
  public Trust trust(int shard) {
    return shard(shard).trust;
  }

  /** The newest record of the shard that the node has saved (R1). */
  public @Nullable ShardMetadata record(int shard) {
    return shard(shard).record;
  }

  void readOn(LogFile log) {
    for (byte[] record : log.between(offset, log.synced())) {
      switch (LogRecord.decode(record)) {
        case LogRecord.OfCopy ofCopy -> read(ofCopy);
        case LogRecord.RecordSeen(ShardMetadata seen) -> shard(seen.shard()).record = seen;
        case LogRecord.RosterSeen _ -> {}
      }
    }
    offset = Math.max(offset, log.synced());
  }

  private void read(LogRecord.OfCopy record) {
    Shard shard = shard(record.shard());
    switch (record) {
      case LogRecord.Appended appended -> {
        long position = appended.after();
        for (Entry entry : appended.entries()) {
          if (position++ == shard.end()) {
            shard.epochs.add(entry.epoch());
          }
        }
      }
      case LogRecord.Truncated truncated -> shard.cutAfter(truncated.after());
      case LogRecord.TrustChanged changed -> shard.trust = changed.trust();
      case LogRecord.Installed _, LogRecord.Committed _ -> {}
      case LogRecord.Dropped _ -> {
        shard.cutAfter(0);
        shard.trust = Trust.LOST;
      }
    }
  }

  private Shard shard(int shard) {
    return shards.computeIfAbsent(shard, _ -> new Shard(0));
  }
}
