package dev.holdfast.replication.recovery;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.port.MarkFile.Mark;
import dev.holdfast.replication.port.Store;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Rebuilds each shard's log from what a starting node found on its disk, and judges how far that
 * can be trusted (D2, D3).
 *
 * <p>It restores no promises. Each epoch was in the coordinator before anyone promised it, so the
 * records that the node has just read fresh cover all that it could have forgotten (D1).
 */
public final class Recovery {
  private final FoundDisk disk;
  private final boolean firstRun;
  private final Trust diskTrust;
  private final SortedMap<Integer, Replay> shards = new TreeMap<>();
  private final SortedMap<Integer, ShardRecord> remembered = new TreeMap<>();

  /** One shard, as the disk has it. */
  public record Recovered(ShardLog log, Trust trust) {}

  public Recovery(Registration registration, FoundDisk disk, Optional<Mark> mark) {
    this.disk = disk;
    this.firstRun = registration.previousRun() == 0;
    this.diskTrust = judge(disk, mark, registration.previousRun());
    disk.folded().keySet().forEach(this::replayOf);
    for (byte[] bytes : disk.records()) {
      switch (LogRecord.decode(bytes)) {
        case LogRecord.OfCopy record -> replayOf(record.shard()).apply(record);
        case LogRecord.RecordSeen(ShardRecord record) -> remembered.put(record.shard(), record);
        case LogRecord.RosterSeen _ -> {}
      }
    }
  }

  public Recovered recover(ShardRecord record) {
    ShardRecord known = remembered.get(record.shard());
    Invariant.check(
        known == null || !known.isOfGenerationOf(record) || record.mayFollow(known),
        "the coordinator's record is older than this node's: run holdfast rebuild-coordinator");
    Replay replay = shards.get(record.shard());
    if (replay == null) {
      // "I have nothing" is evidence only from a node that can never have had anything.
      Trust trust = firstRun || record.epoch() == 0 ? Trust.TRUSTED : Trust.LOST;
      return new Recovered(new ShardLog(LogPoint.ORIGIN), trust);
    }
    Invariant.check(
        replay.log.endPoint().epoch() <= record.epoch(),
        "the coordinator's record is older than this node's log: its data has been rolled back");
    Trust trust = replay.hasGap ? Trust.LOST : replay.trust.atMost(diskTrust);
    return new Recovered(replay.log, record.epoch() == 0 ? Trust.TRUSTED : trust);
  }

  private static Trust judge(FoundDisk disk, Optional<Mark> proof, long previousRun) {
    Store.Checkpoint checkpoint = disk.checkpoint();
    if (checkpoint == null || disk.damaged()) {
      return Trust.LOST;
    }
    if (proof.isEmpty()) {
      return Trust.UNPROVEN;
    }
    Mark mark = proof.get();
    boolean sameRun = checkpoint.run() == mark.run();
    if (checkpoint.run() < mark.run() || (sameRun && disk.logEnd() < mark.syncedEnd())) {
      return Trust.LOST;
    }
    // A mark says nothing of a later run, which may have used this disk on another machine.
    return sameRun && mark.run() == previousRun ? Trust.TRUSTED : Trust.UNPROVEN;
  }

  private Replay replayOf(int shard) {
    return shards.computeIfAbsent(
        shard, _ -> new Replay(new ShardLog(disk.folded().getOrDefault(shard, LogPoint.ORIGIN))));
  }

  /** Lays a shard's records over a store that may already be ahead of the first of them. */
  private static final class Replay {
    final ShardLog log;
    Trust trust = Trust.LOST;
    boolean hasGap;

    /** The records so far tell of a tail that was cut before the store got to where it is. */
    boolean leadsElsewhere;

    Replay(ShardLog log) {
      this.log = log;
    }

    void apply(LogRecord.OfCopy record) {
      switch (record) {
        case LogRecord.Appended(_, long after, List<Entry> entries) -> append(after, entries);
        case LogRecord.Truncated(_, long after) -> truncate(after);
        case LogRecord.TrustChanged(_, Trust changed) -> trust = changed;
        case LogRecord.Installed(_, long position) -> hasGap |= log.base().position() < position;
        case LogRecord.Dropped _ -> {
          truncate(0);
          trust = Trust.LOST;
          hasGap = false;
        }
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
        entries.stream().skip(log.end() - after).forEachOrdered(log::append);
      }
    }

    private void truncate(long after) {
      log.truncateAfter(Math.max(after, log.base().position()));
      leadsElsewhere &= after >= log.base().position();
    }
  }
}
