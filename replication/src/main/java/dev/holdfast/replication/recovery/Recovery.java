package dev.holdfast.replication.recovery;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.port.MarkFile.Mark;
import dev.holdfast.replication.port.Store;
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
  private final boolean isNew;
  private final Trust diskTrust;
  private final SortedMap<Integer, Replay> shards;
  private final SortedMap<Integer, ShardMetadata> remembered = new TreeMap<>();

  /** One shard, as the disk has it. */
  public record Recovered(ShardLog log, Trust trust) {}

  public Recovery(Registration registration, FoundDisk disk, Optional<Mark> mark) {
    this.isNew = registration.isNew();
    this.diskTrust = judge(disk, mark, registration.markedRun());
    shards = Replay.of(disk, (_, _, _) -> {});
    Remembered.on(disk).records().forEach(record -> remembered.put(record.shard(), record));
  }

  public Recovered recover(ShardMetadata record) {
    ShardMetadata known = remembered.get(record.shard());
    Invariant.check(
        known == null || !known.isOfGenerationOf(record) || record.mayFollow(known),
        "the coordinator's record is older than this node's: run holdfast rebuild-coordinator");
    Replay replay = shards.get(record.shard());
    if (replay == null) {
      // "I have nothing" is evidence only from a node that can never have had anything.
      Trust trust = isNew || record.epoch() == 0 ? Trust.TRUSTED : Trust.LOST;
      return new Recovered(new ShardLog(LogPoint.ORIGIN), trust);
    }
    Invariant.check(
        replay.log.endPoint().epoch() <= record.epoch(),
        "the coordinator's record is older than this node's log: its data has been rolled back");
    Trust trust = replay.hasGap ? Trust.LOST : replay.trust.atMost(diskTrust);
    return new Recovered(replay.log, record.epoch() == 0 ? Trust.TRUSTED : trust);
  }

  private static Trust judge(FoundDisk disk, Optional<Mark> proof, long markedRun) {
    Store.Checkpoint checkpoint = disk.checkpoint();
    if (checkpoint == null || disk.damaged()) {
      return Trust.LOST;
    }
    if (proof.isEmpty()) {
      return Trust.UNPROVEN;
    }
    Mark mark = proof.get();
    if (disk.isBehind(mark.run(), mark.syncedEnd())) {
      return Trust.LOST;
    }
    // The checkpoint may be of a later run that died before it moved the mark. Then no mark says
    // how long its log was, but each shard's verdict follows that shard's entries there.
    return mark.vouches() && mark.run() == markedRun ? Trust.TRUSTED : Trust.UNPROVEN;
  }
}
