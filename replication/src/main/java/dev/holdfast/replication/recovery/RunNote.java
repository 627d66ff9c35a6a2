package dev.holdfast.replication.recovery;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Peer;
import java.util.Optional;

/**
 * Rule D9: a disk notes each run before the coordinator counts it. So if the coordinator has
 * counted a later run on the same disk, this is an old copy, and not a node that died while it
 * started.
 *
 * @param disk the disk's number
 * @param run the run that it noted last, or 0 if it has no note
 */
public record RunNote(long disk, long run) {
  /** Whether {@code found} is older than what the coordinator knows of its disk. */
  public boolean showsRollback(
      FoundDisk found, Optional<Peer> lastCounted, Optional<Progress> progress) {
    return missesRun(found, lastCounted)
        || progress.filter(it -> it.showsRollback(disk, found)).isPresent();
  }

  private boolean missesRun(FoundDisk found, Optional<Peer> lastCounted) {
    return run != 0
        && lastCounted
            .filter(last -> last.disk() == disk)
            // A rebuild counts a run that never was.
            .filter(last -> last.run() != Generation.floorOf(last.run()))
            .filter(last -> last.run() > Math.max(run, found.lastRun()))
            .isPresent();
  }
}
