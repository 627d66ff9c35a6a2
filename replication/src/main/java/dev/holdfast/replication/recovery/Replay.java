package dev.holdfast.replication.recovery;

import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.log.Shelf;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Lays a shard's records over a store that may already be ahead of the first of them. */
final class Replay {
  final ShardLog log;
  Trust trust = Trust.LOST;
  boolean hasGap;

  /** The records so far tell of a tail that was cut before the store got to where it is. */
  private boolean leadsElsewhere;

  /** Where the log's last epoch begins, or 0 if that is not known. */
  private long barrier;

  private long committed;

  /** Is told how far a shard's log is committed, and may let go of its entries up to there. */
  interface Listener {
    void onCommitted(int shard, ShardLog log, long position);
  }

  private Replay(LogPoint applied) {
    log = new ShardLog(applied);
  }

  /**
   * Replays every shard on the disk, a record at a time. It empties the disk's shelf, so the logs
   * of an earlier replay are of no more use.
   */
  static SortedMap<Integer, Replay> of(FoundDisk disk, Listener listener) {
    var cuts = new Cuts(disk);
    var shards = new TreeMap<Integer, Replay>();
    disk.applied().forEach((shard, applied) -> shards.put(shard, new Replay(applied)));
    Shelf shelf = disk.shelf();
    if (shelf != null) {
      shelf.clear();
    }
    long heldBytes = 0;
    long index = 0;
    for (byte[] bytes : disk.records()) {
      if (LogRecord.decode(bytes) instanceof LogRecord.OfCopy record) {
        long kept = cuts.keptAfter(record.shard(), index);
        if (kept != Cuts.DROPPED) {
          Replay replay = shards.computeIfAbsent(record.shard(), _ -> new Replay(LogPoint.ORIGIN));
          heldBytes -= replay.heldBytes();
          replay.apply(record);
          // An accepted loss (D4) may have cut entries that were committed, unknown to this node.
          listener.onCommitted(record.shard(), replay.log, Math.min(replay.committed, kept));
          heldBytes += replay.heldBytes();
        }
      }
      if (shelf != null && heldBytes > shelf.heldBytesMax()) {
        shards.values().forEach(replay -> replay.log.shelve(shelf));
        heldBytes = 0;
      }
      index++;
    }
    return shards;
  }

  private long heldBytes() {
    return log.weight(log.shelvedThrough(), log.end());
  }

  private void apply(LogRecord.OfCopy record) {
    switch (record) {
      case LogRecord.Appended(_, long after, List<Entry> entries) -> append(after, entries);
      case LogRecord.Truncated(_, long after) -> truncate(after);
      case LogRecord.TrustChanged(_, Trust changed) -> trust = changed;
      case LogRecord.Installed(_, long position) -> hasGap |= log.base().position() < position;
      case LogRecord.Committed(_, LogPoint through) -> {
        if (log.contains(through)) {
          committed = Math.max(committed, through.position());
        }
      }
      case LogRecord.Dropped _ -> {} // All that came before it has been skipped.
    }
  }

  private void append(long after, List<Entry> entries) {
    LogPoint base = log.base();
    if (after < base.position() && base.position() <= after + entries.size()) {
      leadsElsewhere = entries.get((int) (base.position() - after - 1)).epoch() != base.epoch();
    }
    if (leadsElsewhere) {
      return;
    }
    hasGap |= after > log.end();
    if (!hasGap) {
      entries.stream().skip(log.end() - after).forEachOrdered(this::append);
    }
  }

  private void append(Entry entry) {
    if (entry.epoch() > log.endPoint().epoch()) {
      barrier = log.end() + 1;
    } else {
      committed = Math.max(committed, barrier); // T4: an owner writes nothing more until then.
    }
    log.append(entry);
  }

  private void truncate(long after) {
    log.truncateAfter(Math.max(after, log.base().position()));
    leadsElsewhere &= after >= log.base().position();
    committed = Math.min(committed, log.end());
    barrier = barrier <= log.end() ? barrier : 0;
  }
}
