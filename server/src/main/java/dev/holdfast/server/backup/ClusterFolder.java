package dev.holdfast.server.backup;

import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.bucket.OpenBucket;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The one cluster's continuous backup that a place stands for. Where it could stand for several,
 * none is chosen.
 *
 * @param name finds the same backup again
 * @param bucket is the finder's to close
 */
record ClusterFolder(Location name, OpenBucket bucket, Marker marker) {
  /** That of a rebuilt coordinator goes on with its generation. */
  private static final Pattern CLUSTER_ID = Pattern.compile("[0-9a-f]{16}(-\\d+-[0-9a-f]+)?");

  /**
   * Nodes may be given one cluster's folder as their place, and begin another within it. With this
   * after it, that folder stands for the outer cluster alone.
   */
  static final String ITSELF = "this-cluster";

  /** The place could be read, and has no backup, or none yet. */
  static final class NoBackupException extends IOException {
    NoBackupException(String why) {
      super(why);
    }
  }

  /** Of several clusters it takes the one that {@code backupId} names, if that names any. */
  static ClusterFolder find(Location place, String backupId, Function<Location, OpenBucket> opener)
      throws IOException {
    Optional<Location> outer = place.without(ITSELF);
    Location folder = outer.orElse(place);
    try (OpenBucket bucket = opener.apply(folder)) {
      Optional<Marker> own = markerOf(folder, bucket);
      List<String> inner = outer.isPresent() ? List.of() : clustersIn(bucket, own.isEmpty());
      if (own.isPresent() && inner.isEmpty()) {
        return new ClusterFolder(place, opener.apply(folder), own.get());
      }
      var clusters = new LinkedHashMap<String, Location>();
      own.ifPresent(it -> clusters.put(it.cluster(), folder.resolve(ITSELF)));
      inner.forEach(it -> clusters.put(it, folder.resolve(it)));
      return find(choose(folder, clusters, backupId), backupId, opener);
    }
  }

  private static Optional<Marker> markerOf(Location place, Bucket bucket) throws IOException {
    try {
      return Marker.of(bucket);
    } catch (DamagedFileException damage) {
      throw new IOException(place + "/" + damage.getMessage(), damage);
    }
  }

  /** A cluster's folder that has lost its marker counts, or another would be taken in its place. */
  private static List<String> clustersIn(Bucket bucket, boolean mayBeRenamed) throws IOException {
    var clusters = new ArrayList<String>();
    for (String folder : bucket.folders("")) {
      if (isId(folder)
          ? hasMarker(bucket, folder) || !bucket.folders(folder).isEmpty()
          : mayBeRenamed && isRenamedCluster(bucket, folder)) {
        clusters.add(folder);
      }
    }
    return clusters;
  }

  private static boolean isRenamedCluster(Bucket bucket, String folder) throws IOException {
    try {
      return hasMarker(bucket, folder);
    } catch (AccessDeniedException _) {
      // No node made it, and it is somebody else's, as a volume's lost+found is.
      return false;
    }
  }

  private static boolean hasMarker(Bucket bucket, String folder) throws IOException {
    return bucket.get(folder + "/" + Marker.NAME, 0, 1) != null;
  }

  static boolean isId(String name) {
    return CLUSTER_ID.matcher(name).matches();
  }

  private static Location choose(Location place, Map<String, Location> clusters, String backupId)
      throws IOException {
    if (clusters.isEmpty()) {
      throw new NoBackupException(
          "%s holds no backup: it has no backup.json, and no file called %s is in it or in any of its folders"
              .formatted(place, Marker.NAME));
    }
    for (Map.Entry<String, Location> cluster : clusters.entrySet()) {
      if (clusters.size() == 1 || backupId.startsWith(cluster.getKey() + "@")) {
        return cluster.getValue();
      }
    }
    throw new IOException(
        clusters.values().stream()
            .map(it -> "\n  " + it)
            .collect(
                Collectors.joining(
                    "", place + " holds the backups of several clusters. Name one of them:", "")));
  }
}
