package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * What is fixed when a cluster is made.
 *
 * @param id keeps the data folders and the records of different clusters apart
 * @param firstNodes the shards are placed once this many nodes have registered
 * @param backup the id of the backup that each shard must be restored from before it serves; empty
 *     for a cluster that begins empty
 * @param generation the only part that a rebuild of the coordinator changes
 */
public record ClusterSettings(
    String id, int shards, int replicas, int firstNodes, String backup, Generation generation) {
  public static final int SHARDS_MAX = 65_536;

  private static final int SHARDS_PER_NODE = 16;
  private static final int DEFAULT_SHARDS_MIN = 64;

  public ClusterSettings {
    checkShape(shards, replicas, firstNodes);
  }

  public static void checkShape(int shards, int replicas, int firstNodes) {
    if (replicas != 3 && replicas != 5) {
      throw new IllegalArgumentException("a shard has 3 or 5 replicas, not " + replicas);
    }
    if (firstNodes < replicas) {
      throw new IllegalArgumentException(
          "%d replicas need at least %d nodes, not %d".formatted(replicas, replicas, firstNodes));
    }
    if (shards < 1 || shards > SHARDS_MAX) {
      throw new IllegalArgumentException(
          "a cluster has 1 to %d shards, not %d".formatted(SHARDS_MAX, shards));
    }
  }

  /** Enough to spread evenly, and to let a very small cluster grow. */
  public static int defaultShards(int nodes) {
    return Math.clamp((long) nodes * SHARDS_PER_NODE, DEFAULT_SHARDS_MIN, SHARDS_MAX);
  }

  /** Settings with an id of their own. */
  public static ClusterSettings ofNewCluster(int shards, int replicas, int firstNodes) {
    String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    return new ClusterSettings(id, shards, replicas, firstNodes, "", Generation.FIRST);
  }

  /** These settings, for a cluster that is to be restored from a backup. */
  public ClusterSettings restoring(String backupId) {
    return new ClusterSettings(id, shards, replicas, firstNodes, backupId, generation);
  }

  ClusterSettings in(Generation rebuilt) {
    return new ClusterSettings(id, shards, replicas, firstNodes, backup, rebuilt);
  }

  /** Whether the two differ in nothing but their ids and generations. */
  boolean hasShapeOf(ClusterSettings other) {
    return shards == other.shards
        && replicas == other.replicas
        && firstNodes == other.firstNodes
        && backup.equals(other.backup);
  }

  /** The settings in words, without the id. */
  public String shape() {
    return "%d first nodes, %d shards and %d replicas".formatted(firstNodes, shards, replicas)
        + (backup.isEmpty() ? "" : ", from backup " + backup);
  }

  /** Reads what {@link #encode} gave a node to keep on its disk (R1). */
  public static ClusterSettings decode(byte[] bytes) {
    return Znodes.decode(bytes, ClusterSettings::read);
  }

  public byte[] encode() {
    return Znodes.encode(this::write);
  }

  static ClusterSettings read(Decoder in) {
    return new ClusterSettings(
        in.text(), in.count(), in.count(), in.count(), in.text(), Generation.read(in));
  }

  void write(Encoder out) {
    out.text(id).number(shards).number(replicas).number(firstNodes).text(backup);
    generation.write(out);
  }
}
