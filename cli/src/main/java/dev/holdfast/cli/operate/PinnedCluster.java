package dev.holdfast.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.host.thread.Together;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.node.shard.Cut;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Exports;
import dev.holdfast.server.backup.Manifest;
import java.io.IOException;
import java.net.URLEncoder;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's data at one moment, to be read at leisure. It leads every node through a {@link Cut}.
 */
final class PinnedCluster {
  private static final Duration KEEP_ALIVE = Duration.ofSeconds(5);

  private final AdminPort admin;
  private final Roll roll;
  private final long bytesPerSecond;
  private final String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  private final String path = "/backups/" + id;
  private final Map<Roll.Entry, Map<Integer, Long>> held = new ConcurrentHashMap<>();

  /** Takes one shard, which has been through so many epochs. */
  interface ShardReader {
    void read(int shard, long epochs, BackupFolder.Source chunks)
        throws IOException, InterruptedException;
  }

  private record Selection(Key from, Key to, String query) {}

  PinnedCluster(AdminPort admin, Roll roll, long bytesPerSecond) {
    this.admin = admin;
    this.roll = roll;
    this.bytesPerSecond = bytesPerSecond;
  }

  String id() {
    return id;
  }

  /** Call {@link #release} afterwards, even if this fails. */
  void pin() throws IOException, InterruptedException {
    everywhere(node -> {
      // A node refuses a format that is newer than its release, or older than its rows.
      byte[] format = Json.write(Math.min(formatOf(node), Manifest.FORMAT));
      held.put(
          node, Json.read(admin.askAt(node, "PUT", path, format), Exports.Held.class).epochs());
    });
    requireOneOwnerEach();
    everywhere(node -> admin.askAt(node, "POST", path + "/pin"));
  }

  /** Until an upgrade is finished, this is the format of the release that one may go back to. */
  int formatOf(Roll.Entry node) throws IOException, InterruptedException {
    return Json.read(admin.askAt(node, "GET", "/format"), Integer.class);
  }

  /** Proves that no shard changed hands during {@link #pin}, and lets messages flow again. */
  void confirm() throws IOException, InterruptedException {
    everywhere(node -> admin.askAt(node, "POST", path + "/confirm"));
    // Only the process that pinned can be copied from, so none can change places after this.
    everywhere(node ->
        Json.read(admin.askAt(node, "GET", "/nodes"), Roll.class).requireCluster(roll.cluster()));
  }

  /** Reads all of every shard, on one thread for each node. */
  void readAll(Progress progress, ShardReader reader) throws IOException, InterruptedException {
    read(new Selection(Layout.HEAD, Layout.END, ""), progress, reader);
  }

  /** Likewise reads at least the state of one type's objects. */
  void readStateOf(String type, Progress progress, ShardReader reader)
      throws IOException, InterruptedException {
    String query = "?type=" + URLEncoder.encode(type, UTF_8);
    read(new Selection(Layout.STATE, Layout.STATE.end(), query), progress, reader);
  }

  private void read(Selection rows, Progress progress, ShardReader reader)
      throws IOException, InterruptedException {
    everywhere(node -> {
      for (var shard : Objects.requireNonNull(held.get(node)).entrySet()) {
        Thread keeper = Thread.startVirtualThread(() -> keepPinned(node, shard.getKey()));
        try {
          reader.read(
              shard.getKey(), shard.getValue(), new Chunks(node, shard.getKey(), rows, progress));
        } finally {
          keeper.interrupt();
        }
        progress.finished(shard.getKey());
      }
    });
  }

  /** A node lets go after a minute without a read, and a pipe or a volume may stall for longer. */
  private void keepPinned(Roll.Entry node, int shard) {
    while (true) {
      try {
        Thread.sleep(KEEP_ALIVE);
        admin.askAt(node, "POST", path + "/shards/" + shard, Layout.END.bytes());
      } catch (IOException _) {
        // If it lasts, the next read reports it.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  void release() throws IOException, InterruptedException {
    everywhere(node -> {
      try {
        admin.askAt(node, "DELETE", path);
      } catch (IOException _) {
        // It lets go by itself within a minute or so.
      }
    });
  }

  void everywhere(Together.Step<Roll.Entry> step) throws IOException, InterruptedException {
    Together.each(roll.nodes(), Math.max(1, roll.nodes().size()), step);
  }

  private void requireOneOwnerEach() throws IOException {
    List<Integer> shards = held.values().stream().flatMap(it -> it.keySet().stream()).toList();
    long served = shards.stream().distinct().count();
    if (served < roll.shards()) {
      throw new IOException(
          "%d shards are not being served; see holdfast status.".formatted(roll.shards() - served));
    }
    if (shards.size() > served) {
      throw new IOException("A shard is changing hands.");
    }
  }

  private final class Chunks implements BackupFolder.Source {
    private final Roll.Entry node;
    private final int shard;
    private final Selection rows;
    private final Progress progress;
    private byte @Nullable [] from;

    Chunks(Roll.Entry node, int shard, Selection rows, Progress progress) {
      this.node = node;
      this.shard = shard;
      this.from = rows.from.bytes();
      this.rows = rows;
      this.progress = progress;
    }

    @Override
    public byte @Nullable [] next() throws IOException, InterruptedException {
      if (from == null || !new Key(from).isBelow(rows.to)) {
        return null;
      }
      long askedAt = System.nanoTime();
      var part =
          Exports.Part.decode(
              admin.askAt(node, "POST", path + "/shards/" + shard + rows.query, from));
      from = part.next();
      progress.moved(part.puts().length);
      // The rate protects the node, which has also read the rows that it left out.
      int readBytes = Math.max(part.puts().length, from == null ? 0 : Exports.CHUNK_BYTES);
      long shareNanos = TimeUnit.SECONDS.toNanos(readBytes) / bytesPerSecond;
      Thread.sleep(Duration.ofNanos(askedAt + shareNanos - System.nanoTime()));
      return part.puts();
    }
  }
}
