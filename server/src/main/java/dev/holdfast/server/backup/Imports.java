package dev.holdfast.server.backup;

import dev.holdfast.replication.Tenure;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.shard.SealedShard;
import dev.holdfast.runtime.shard.Shards;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.server.coordinator.ClusterSettings;
import dev.holdfast.server.loop.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** A node's side of a restore. It answers once a step is durable. Any thread may use it. */
public final class Imports {
  private final Loop loop;
  private final Shards shards;
  private final String backup;
  private final String cluster;

  /**
   * How far a restore has got with the shards that one node owns.
   *
   * @param backup the one that the cluster was made for, or empty
   * @param emptied the open shards that have lost all of its data since they were restored
   */
  public record Standing(
      String backup, List<Integer> sealed, List<Integer> open, List<Integer> emptied) {}

  public Imports(Loop loop, Shards shards, ClusterSettings settings) {
    this.loop = loop;
    this.shards = shards;
    backup = settings.backup();
    cluster = settings.id();
  }

  public CompletableFuture<Standing> standing() {
    return loop.ask(() ->
        new Standing(
            backup, List.copyOf(shards.sealed().keySet()), shards.served(), shards.emptied()));
  }

  /** Adds keys to a sealed shard. */
  public CompletableFuture<Void> load(String id, int shard, byte[] puts) {
    requirePuts(puts);
    return write(id, shard, sealed -> sealed.load(puts));
  }

  /** Opens a sealed shard, which had been through {@code epochs} when it was backed up. */
  public CompletableFuture<Void> open(String id, int shard, long epochs) {
    return write(id, shard, sealed -> sealed.finish(new Origin(backup, cluster, epochs, false)));
  }

  private CompletableFuture<Void> write(String id, int shard, ToLongFunction<SealedShard> entry) {
    return Polling.on(
        loop,
        () -> {
          SealedShard sealed = shards.sealed().get(shard);
          if (sealed == null || !id.equals(backup)) {
            throw new NotNowException("That shard is not waiting here for that backup.");
          }
          return Polling.until(loop, () -> !sealed.isLoading(), sealed::hasRoom)
              .thenCompose(_ -> {
                long position = entry.applyAsLong(sealed);
                return Polling.until(loop, sealed::isFenced, () -> sealed.isDurable(position));
              });
        });
  }

  /** An entry that no store can fold would stop every replica of the shard. */
  private static void requirePuts(byte[] changes) {
    if (changes.length > Tenure.ENTRY_BYTES_MAX) {
      throw new MalformedException("more than an entry may hold");
    }
    Changes.read(
        changes,
        new Changes.Visitor() {
          @Override
          public void put(byte[] key, byte[] value) {
            if (key.length == 0) {
              throw new MalformedException("an empty key");
            }
          }

          @Override
          public void delete(byte[] key) {
            throw new MalformedException("a backup deletes nothing");
          }

          @Override
          public void deleteRange(byte[] from, byte[] to) {
            delete(from);
          }
        });
  }
}
