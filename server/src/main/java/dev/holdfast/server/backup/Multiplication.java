package dev.holdfast.server.backup;

import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.state.Offspring;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Makes of a backup one with a multiple of its shards. The same backup always gives the same
 * chunks, so a restore that was interrupted can go on. See journal/growing-without-splits.md.
 */
public final class Multiplication {
  private static final int COUNTS_NAMED = 5;

  private Multiplication() {}

  /** Throws {@link IllegalArgumentException} unless the backup can fill so many shards. */
  public static void check(Manifest backup, int shards) {
    int own = backup.shards().size();
    if (shards == own) {
      return;
    }
    if (backup.format() < Offspring.FIRST_FORMAT) {
      throw new IllegalArgumentException(
          "a backup of format %d can be restored only into its own %d shards. For more, restore it so, and then take a new backup"
              .formatted(backup.format(), own));
    }
    if (shards < own || shards % own != 0 || shards > ClusterSettings.SHARDS_MAX) {
      throw new IllegalArgumentException(
          "the backup has %d shards, so the cluster needs a multiple of that up to %d, and not %d: take %s"
              .formatted(own, ClusterSettings.SHARDS_MAX, shards, multiplesNear(shards, own)));
    }
  }

  /** Writes the same backup, under the same id. The copy is for use at once, and is not synced. */
  public static void write(BackupFolder from, int shards, BackupFolder to)
      throws IOException, InterruptedException {
    Manifest manifest = from.manifest();
    check(manifest, shards);
    var offspring = new Offspring(manifest.shards().size(), shards / manifest.shards().size());
    var written = new ArrayList<Manifest.Shard>();
    to.create();
    for (Manifest.Shard parent : manifest.shards()) {
      from.read(from.verify(parent), chunk -> deal(chunk, parent.shard(), offspring, to));
      // Each child counts on from its parent's epochs, so no object numbers a message twice.
      for (int child : offspring.of(parent.shard()).toArray()) {
        written.add(to.describe(child, parent.epochs()));
      }
    }
    to.finish(manifest.with(written));
  }

  private static void deal(byte[] chunk, int parent, Offspring offspring, BackupFolder to)
      throws IOException {
    var parts = new TreeMap<Integer, Changes>();
    Puts.forEach(
        chunk,
        (key, value) ->
            offspring
                .heirsOf(parent, key)
                .forEach(child ->
                    parts.computeIfAbsent(child, _ -> new Changes()).put(key.bytes(), value)));
    for (Map.Entry<Integer, Changes> part : parts.entrySet()) {
      to.append(part.getKey(), part.getValue().toBytes());
    }
  }

  private static String multiplesNear(int asked, int own) {
    int factorMax = ClusterSettings.SHARDS_MAX / own;
    int first = Math.max(1, Math.min(asked / own - 1, factorMax - COUNTS_NAMED + 1));
    return IntStream.rangeClosed(first, factorMax)
        .limit(COUNTS_NAMED)
        .mapToObj(factor -> Integer.toString(factor * own))
        .collect(Collectors.joining(", ", "one of ", ""));
  }
}
