package dev.holdfast.runtime.backup.upload;

import dev.holdfast.runtime.port.Clock;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The shards that a node uploads: which have something new, when each logs its progress, and the
 * bound on their backlogs. For the loop only.
 */
final class OwnShards {
  private final BackupSettings settings;
  private final Clock clock;
  private final SortedMap<Integer, ShardUpload> owned = new TreeMap<>();

  /** Those that were served last come last, so that a backlog starves no shard. */
  private final SequencedSet<ShardUpload> active = new LinkedHashSet<>();

  /** Since when each has had progress that its log does not show, oldest first. */
  private final SequencedMap<ShardUpload, Long> unrecorded = new LinkedHashMap<>();

  private long backlogBytes;
  private boolean areKept;
  private long notedMomentMillis;

  OwnShards(BackupSettings settings, Clock clock) {
    this.settings = settings;
    this.clock = clock;
  }

  Collection<ShardUpload> all() {
    return owned.values();
  }

  Collection<ShardUpload> active() {
    return active;
  }

  Optional<ShardUpload> get(int shard) {
    return Optional.ofNullable(owned.get(shard));
  }

  void add(ShardUpload shard) {
    owned.put(shard.shard(), shard);
    backlogBytes += shard.backlogBytes();
  }

  void remove(ShardUpload shard) {
    owned.remove(shard.shard(), shard);
    active.remove(shard);
    unrecorded.remove(shard);
    backlogBytes -= shard.backlogBytes();
  }

  void countBacklog(long bytes) {
    backlogBytes += bytes;
  }

  void activate(ShardUpload shard) {
    active.add(shard);
  }

  void onServed(ShardUpload shard) {
    if (active.remove(shard)) {
      active.add(shard);
    }
  }

  void letRest() {
    active.removeIf(ShardUpload::rests);
  }

  void recordInTime(ShardUpload shard) {
    if (shard.isRecordUrgent()) {
      unrecorded.remove(shard);
      shard.record();
    } else if (!shard.isRecorded()) {
      unrecorded.putIfAbsent(shard, clock.nanos());
    }
  }

  void tick(int format) {
    if (!areKept && format >= Backlog.FIRST_FORMAT) {
      areKept = true;
      all().forEach(ShardUpload::keepBacklog);
    }
    while (!unrecorded.isEmpty()
        && clock.nanos() - unrecorded.firstEntry().getValue() >= settings.ledgerNanos()) {
      unrecorded.pollFirstEntry().getKey().record();
    }
    while (backlogBytes > settings.backlogBytes()) {
      // One that has a gap already loses nothing by it.
      all().stream()
          .filter(it -> it.backlogBytes() > 0)
          .max(
              Comparator.<ShardUpload, Boolean>comparing(it -> it.ledger().isBroken())
                  .thenComparingLong(ShardUpload::backlogBytes))
          .orElseThrow()
          .giveUpBacklog();
    }
  }

  /** No write may be refused for the sake of the backup, so a backlog yields to a full disk. */
  void spare(Set<Integer> shortOfDisk) {
    shortOfDisk.stream()
        .sorted()
        .flatMap(shard -> get(shard).stream())
        .filter(it -> it.backlogBytes() > 2L * settings.fileBytes())
        .forEach(ShardUpload::giveUpBacklog);
  }

  /** While no base can be made, the entries after a gap will only be overtaken by one. */
  void giveUpUseless() {
    all().stream()
        .filter(it -> it.ledger().isBroken() && it.backlogBytes() > settings.fileBytes())
        .forEach(ShardUpload::giveUpBacklog);
  }

  /** Logs the moment at which the backup has come to stand, so that no restart forgets it. */
  void noteIfStale(Verdict verdict, long lagMillis) {
    if (areKept
        && !owned.isEmpty()
        && verdict.momentMillis() != notedMomentMillis
        && TimeUnit.MILLISECONDS.toNanos(lagMillis) > settings.awayNanos()) {
      notedMomentMillis = verdict.momentMillis();
      owned.firstEntry().getValue().log();
    }
  }
}
