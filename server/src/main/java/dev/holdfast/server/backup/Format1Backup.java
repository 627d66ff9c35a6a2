package dev.holdfast.server.backup;

import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.legacy.Format1Rows;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.upgrade.JarSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A backup of format 1, whose values only the application's jar can explain. See
 * journal/old-backups.md.
 */
public final class Format1Backup {
  private static final int CHUNK_BYTES = 512 << 10;

  private final BackupFolder folder;
  private final Manifest manifest;
  private final Format1Rows rows;

  private Format1Backup(BackupFolder folder, JarSchema jar) throws IOException {
    this.folder = folder;
    manifest = folder.manifest();
    rows = new Format1Rows(jar);
  }

  /** Writes the same backup, under the same id, in format 2. */
  public static void convert(BackupFolder from, JarSchema jar, BackupFolder to)
      throws IOException, InterruptedException {
    new Format1Backup(from, jar).writeTo(to);
  }

  private void writeTo(BackupFolder to) throws IOException, InterruptedException {
    var shards = new ArrayList<BackupFolder.Verified>();
    for (Manifest.Shard shard : manifest.shards()) {
      shards.add(folder.verify(shard));
      folder.read(shards.getLast(), chunk -> Puts.forEach(chunk, rows::findMessages));
    }
    for (BackupFolder.Verified shard : shards) {
      folder.read(shard, chunk -> Puts.forEach(chunk, rows::findHandled));
    }
    to.create();
    var written = new ArrayList<Manifest.Shard>();
    for (BackupFolder.Verified shard : shards) {
      written.add(
          to.writeWith(
              shard.shard().shard(), shard.shard().epochs(), out -> convertShard(shard, out)));
    }
    to.finish(
        new Manifest(
            2,
            manifest.id(),
            manifest.cluster(),
            manifest.began(),
            manifest.pinned(),
            manifest.schemas(),
            written));
  }

  private void convertShard(BackupFolder.Verified shard, BackupFolder.Sink out)
      throws IOException, InterruptedException {
    folder.read(
        shard,
        chunk ->
            inChunks(
                put -> Puts.forEach(chunk, (key, value) -> rows.convert(key, value, put)), out));
    var map = new ShardMap(manifest.shards().size());
    inChunks(
        put -> rows.finishShard(object -> object.shard(map) == shard.shard().shard(), put), out);
  }

  private static void inChunks(Consumer<BiConsumer<Key, byte[]>> rows, BackupFolder.Sink out)
      throws IOException, InterruptedException {
    var chunks = new ArrayList<Changes>();
    rows.accept((key, value) -> {
      if (chunks.isEmpty() || chunks.getLast().sizeBytes() + value.length > CHUNK_BYTES) {
        chunks.add(new Changes());
      }
      chunks.getLast().put(key.bytes(), value);
    });
    for (Changes chunk : chunks) {
      out.accept(chunk.toBytes());
    }
  }
}
