package dev.holdfast.server.backup;

import dev.holdfast.host.release.Build;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import java.util.Base64;
import java.util.List;
import java.util.Objects;

/**
 * What a backup holds. It is written last, so a folder without one is no backup.
 *
 * @param format of the folder and of the keys in it
 * @param cluster the id of the cluster that it was taken from
 * @param began every write that was saved before this moment is in it
 * @param pinned no write that was made after this moment is
 * @param schemas what the cluster's jars have declared, for checking those that run on the backup
 * @param shards all of the cluster's, in order
 */
public record Manifest(
    int format,
    String id,
    String cluster,
    String began,
    String pinned,
    String schemas,
    List<Shard> shards) {
  /** The newest that this build reads. */
  public static final int FORMAT = Build.CURRENT.formats().newest();

  static final int OLDEST_FORMAT = 1;

  /** Format 1 had no schemas. */
  public Manifest {
    schemas =
        Objects.requireNonNullElse(
            schemas, Base64.getEncoder().encodeToString(SchemaHistory.EMPTY.encode()));
  }

  /**
   * One shard's file.
   *
   * @param epochs how many the shard had been through, in that cluster and any before it
   */
  public record Shard(int shard, long epochs, long bytes, String sha256) {}

  /** Whether its rows must go through {@link Format1Backup} before anything can read them. */
  public boolean needsConverting() {
    return format == 1;
  }

  Manifest with(List<Shard> others) {
    return new Manifest(format, id, cluster, began, pinned, schemas, others);
  }

  public long totalBytes() {
    return shards.stream().mapToLong(Shard::bytes).sum();
  }
}
