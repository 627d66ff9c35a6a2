package dev.holdfast.server.backup;

import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.node.shard.SealedShard;
import dev.holdfast.runtime.node.shard.Shards;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.server.loop.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of a restore. It answers once a step is committed. Any thread may use it.
 *
 * <p>Each step names the cluster that it is meant for, since another may have taken the address.
 */
public final class Imports {
  public static final String SHORT_OF_DISK =
      "Disks are short of room, so shards neither load nor convert. The nodes' logs say how much"
          + " they need.";

  private final Loop loop;
  private final Shards shards;
  private final String backup;
  private final String cluster;
  private final IntSupplier format;

  /**
   * How far a restore has got with the shards that one node owns.
   *
   * @param cluster the id of the node's cluster
   * @param backup the one that the cluster was made for, or empty
   * @param format the one that the cluster stores, and so the latest of a backup that it takes.
   *     Earlier builds leave it out.
   * @param emptied the open shards that have lost all of its data since they were restored
   * @param emptiedByLastLoss those of them that lost it in their latest accepted loss
   * @param conversionSteps rises while rows of an earlier format are being converted. Earlier
   *     builds leave it out.
   * @param chunks how many each sealed shard has, in their order. Earlier builds leave it out.
   * @param shortOfDisk whether any shard takes no rows for that reason. Earlier builds leave it
   *     out.
   */
  public record Standing(
      String cluster,
      String backup,
      @Nullable Integer format,
      List<Integer> sealed,
      List<Integer> open,
      List<Integer> emptied,
      List<Integer> emptiedByLastLoss,
      @Nullable Long conversionSteps,
      @Nullable List<Integer> chunks,
      @Nullable Boolean shortOfDisk) {}

  public Imports(Loop loop, Shards shards, ClusterSettings settings, IntSupplier format) {
    this.format = format;
    this.loop = loop;
    this.shards = shards;
    backup = settings.backup();
    cluster = settings.id();
  }

  public CompletableFuture<Standing> standing() {
    return loop.ask(() ->
        new Standing(
            cluster,
            backup,
            format.getAsInt(),
            List.copyOf(shards.sealed().keySet()),
            shards.served(),
            shards.emptied(),
            shards.emptiedByLastLoss(),
            shards.migrations().steps(),
            shards.sealed().values().stream().map(SealedShard::chunksLogged).toList(),
            !shards.shortOfDisk().isEmpty()));
  }

  /** Adds one chunk of keys to a sealed shard. Chunks are numbered from 0. */
  public CompletableFuture<Void> load(String clusterId, int shard, int chunk, byte[] puts) {
    requirePuts(puts);
    return write(clusterId, shard, chunk, sealed -> sealed.load(chunk, puts));
  }

  /** Opens a sealed shard, which had been through {@code epochs} when it was backed up. */
  public CompletableFuture<Void> open(String clusterId, int shard, int chunks, long epochs) {
    var origin = new Origin(backup, cluster, epochs, 0);
    return write(clusterId, shard, chunks, sealed -> sealed.finish(chunks, origin));
  }

  private CompletableFuture<Void> write(
      String clusterId, int shard, int chunksBefore, ToLongFunction<SealedShard> entry) {
    return Polling.on(
        loop,
        () -> {
          if (!clusterId.equals(cluster)) {
            throw new NotNowException("This node belongs to another cluster.");
          }
          SealedShard sealed = shards.sealed().get(shard);
          if (sealed == null) {
            throw new NotNowException("That shard is not waiting here for a backup.");
          }
          if (!sealed.hasChunks(chunksBefore)) {
            throw new NotNowException(
                "A shard has changed hands, and must be sent from its start.");
          }
          if (shards.shortOfDisk().contains(shard)) {
            throw new NotNowException(SHORT_OF_DISK);
          }
          return Polling.until(loop, () -> !sealed.isLoading(), sealed::hasRoom)
              .thenCompose(_ -> {
                long position = entry.applyAsLong(sealed);
                return Polling.until(loop, sealed::isFenced, () -> sealed.isCommitted(position));
              });
        });
  }

  /** An entry that no store can apply would stop every replica of the shard. */
  private static void requirePuts(byte[] changes) {
    if (changes.length > Ownership.ENTRY_BYTES_MAX) {
      throw new MalformedException("more than an entry may hold");
    }
    Puts.forEach(
        changes,
        (key, _) -> {
          if (Layout.isOfAPreRelease(key)) {
            throw new MalformedException(
                "rows of a build that called itself 0.1.0 before that was released, which only that"
                    + " build reads");
          }
        });
  }
}
