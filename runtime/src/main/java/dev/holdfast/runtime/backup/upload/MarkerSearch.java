package dev.holdfast.runtime.backup.upload;

import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Reached;
import java.io.IOException;

/**
 * Reads the place's marker, or makes one. A second backup costs the first its backlog, so a node
 * begins one only if nothing suggests that its mount is missing.
 *
 * @param hasHeardPeers whether it has had the time to learn what they reach
 * @param hasShards without one, it cannot know whether the cluster has had a backup
 */
record MarkerSearch(
    Site site,
    Marker proposed,
    boolean hasHeardPeers,
    boolean isReachedByAPeer,
    boolean hasShards,
    boolean hasHadBackup) {

  sealed interface Outcome {}

  record Found(Marker marker) implements Outcome {}

  /** {@code why} is for an operator, and empty if the node only needs to know more. */
  record Absent(String why) implements Outcome {}

  /** It blocks. */
  Outcome run() throws IOException {
    if (Marker.of(site.bucket()).isPresent()) {
      return new Found(proposed.settleIn(site.bucket()));
    } else if (isReachedByAPeer) {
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
    Marker begun = proposed.settleIn(site.bucket());
    Reached.begin(site.bucket(), site.compression());
    return new Found(begun);
  }
}
