package dev.holdfast.runtime.backup.upload;

import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Reached;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;

/**
 * Reads the place's marker, or makes one. A second backup costs the first its backlog, so a node
 * begins one only if nothing suggests that its mount is missing.
 *
 * @param hasHeardPeers whether it has had the time to learn what they reach
 * @param hasShards without one, it cannot know whether the cluster has had a backup
 * @param needsMoment whether nobody has told it how far the backup reaches
 * @param ownBackups the ids of those that the node or its shards have had
 * @param peersBackups the ids of those that peers reach
 */
record MarkerSearch(
    Site site,
    Marker proposed,
    boolean hasHeardPeers,
    boolean hasShards,
    boolean needsMoment,
    Set<Long> ownBackups,
    Set<Long> peersBackups) {

  sealed interface Outcome {}

  /** {@code reachedMillis} is what {@link Reached} names, or 0 if that was not asked for. */
  record Found(Marker marker, long reachedMillis) implements Outcome {}

  /** {@code why} is for an operator, and empty if the node only needs to know more. */
  record Absent(String why) implements Outcome {}

  /** It blocks. */
  Outcome run() throws IOException {
    Optional<Long> id = Marker.of(site.bucket()).map(Marker::id);
    boolean hasHadBackup = !ownBackups.isEmpty();
    if (id.isPresent()) {
      boolean isStale =
          !ownBackups.contains(id.get())
              && !peersBackups.contains(id.get())
              && site.bucket().isAnotherInUse();
      return isStale
          ? new Absent(
              hasHadBackup
                  ? "the place has become another folder, with a backup that no node is writing. Mount the right one, or move %s away and make it again to begin a new one"
                      .formatted(site.cluster())
                  : "")
          : settle();
    } else if (!peersBackups.isEmpty()) {
      return new Absent(
          "the place has no backup, though other nodes reach one. They must all see the same");
    } else if (!hasHeardPeers) {
      return new Absent("");
    } else if ((hasHadBackup || !hasShards) && site.bucket().mayBeAStandIn()) {
      return new Absent(
          hasHadBackup
              ? "the place has no backup, though the cluster has had one. Mount it, or make the folder %s in it to begin a new one"
                  .formatted(site.cluster())
              : "");
    }
    return settle();
  }

  /** No log is written before {@link Reached}, though whoever made the marker got no further. */
  private Found settle() throws IOException {
    Marker marker = proposed.settleIn(site.bucket());
    if (!ownBackups.contains(marker.id())
        && site.bucket().folders(LogName.FOLDER).stream()
            .noneMatch(run -> run.endsWith(marker.suffix()))) {
      Reached.begin(site.bucket(), site.compression());
    }
    return new Found(marker, needsMoment ? Reached.of(site.bucket(), site.compression()) : 0);
  }
}
