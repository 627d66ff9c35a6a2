package dev.holdfast.server.backup;

import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Compression;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Reached;
import dev.holdfast.runtime.backup.file.Sealed;
import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.bucket.OpenBucket;
import dev.holdfast.server.bucket.Zstandard;
import java.io.IOException;
import java.util.Optional;

/**
 * Looks beside one cluster's folder for a cluster that has taken its place, by a restore or a
 * rebuild. That is one which began after this one's last moment, or which was made from this one
 * and has outlived it. Any other merely shares the place.
 */
final class Successors {
  /** A trial restore may run beside a cluster that only has an outage. */
  private static final long OUTLIVED_MILLIS = 60_000;

  private static final Compression COMPRESSION = new Zstandard();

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
            if (beganAfter(other, last.millis())
                || (hasOutlived(other, last.millis()) && isMadeFrom(name, other, last.cluster()))) {
              return Optional.of(place.get().resolve(name));
            }
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasOutlived(Bucket cluster, long millis) throws IOException {
    return Eras.dateOf(Reached.of(cluster, COMPRESSION)) > Eras.dateOf(millis) + OUTLIVED_MILLIS;
  }

  /** A rebuilt cluster's name begins with its id, and so does that of each of its backups. */
  private static boolean isMadeFrom(String name, Bucket cluster, String source) throws IOException {
    String id = source.split("-", 2)[0];
    if (name.startsWith(id)) {
      return true;
    }
    Optional<String> part =
        cluster.list(Base.FOLDER, "").stream().filter(it -> it.endsWith(".0")).findFirst();
    return part.isPresent()
        && Origin.among(Sealed.open(part.get(), Sealed.fetch(cluster, part.get()), COMPRESSION))
            .backup()
            .startsWith(id);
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
