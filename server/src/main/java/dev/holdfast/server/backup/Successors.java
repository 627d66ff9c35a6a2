package dev.holdfast.server.backup;

import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.bucket.OpenBucket;
import java.io.IOException;
import java.util.Optional;

/**
 * Looks beside one cluster's folder for a cluster that has taken its place, by a restore or a
 * rebuild. That is one which began after this one's last moment. Any other merely shares the place.
 */
final class Successors {
  private Successors() {}

  static Optional<Location> of(Location folder, Cursor last) throws IOException {
    Optional<Location> place =
        folder.without(last.cluster()).or(() -> folder.without(ClusterFolder.ITSELF));
    if (place.isEmpty()) {
      return Optional.empty();
    }
    try (OpenBucket all = place.get().open()) {
      for (String name : all.folders("")) {
        if (ClusterFolder.isId(name) && !name.equals(last.cluster())) {
          try (OpenBucket other = place.get().open(name)) {
            if (beganAfter(other, last.millis())) {
              return Optional.of(place.get().resolve(name));
            }
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean beganAfter(Bucket cluster, long millis) throws IOException {
    boolean hasFiles = false;
    for (String run : cluster.folders(LogName.FOLDER)) {
      Optional<LogName> first = LogName.first(cluster, run, 0);
      if (first.isPresent() && Eras.dateOf(first.get().millis()) <= Eras.dateOf(millis)) {
        return false;
      }
      hasFiles |= first.isPresent();
    }
    return hasFiles;
  }
}
