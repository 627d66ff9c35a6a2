package dev.holdfast.server.cli.operate;

import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.shard.Cut;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Exports;
import dev.holdfast.server.backup.Manifest;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One attempt at a backup: it leads every node through the steps of a {@link Cut}, and copies. */
final class Backup {
  private final AdminPort admin;
  private final Roll roll;
  private final BackupFolder folder;
  private final long bytesPerSecond;
  private final Report report;
  private final String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  private final String path = "/backups/" + id;
  private final Map<Roll.Entry, Map<Integer, Long>> held = new ConcurrentHashMap<>();
  private final Map<Integer, Manifest.Shard> copied = new ConcurrentSkipListMap<>();

  Backup(AdminPort admin, Roll roll, BackupFolder folder, long bytesPerSecond, Report report) {
    this.admin = admin;
    this.roll = roll;
    this.folder = folder;
    this.bytesPerSecond = bytesPerSecond;
    this.report = report;
  }

  Manifest take() throws IOException, InterruptedException {
    Instant began = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    byte[] format = Json.write(Manifest.FORMAT);
    try {
      everywhere(node ->
          held.put(
              node,
              Json.read(admin.askAt(node, "PUT", path, format), Exports.Held.class).epochs()));
      requireOneOwnerEach();
      everywhere(node -> admin.askAt(node, "POST", path + "/pin"));
      Instant pinned = Instant.now().plusMillis(1).truncatedTo(ChronoUnit.MILLIS);
      everywhere(node -> admin.askAt(node, "POST", path + "/confirm"));
      // Only the process that pinned can be copied from, so none can change places after this.
      everywhere(node ->
          Json.read(admin.askAt(node, "GET", "/nodes"), Roll.class).requireCluster(roll.cluster()));
      var stored = new AtomicInteger();
      everywhere(node -> stored.accumulateAndGet(formatOf(node), Math::max));
      report.progress(
          "Pinned %d shards on %d nodes in %d ms. Copying them."
              .formatted(roll.shards(), held.size(), Duration.between(began, pinned).toMillis()));

      SchemaHistory history = gatherSchemas();
      var progress = new Progress(report, roll.shards());
      everywhere(node -> copy(node, progress));
      return new Manifest(
          stored.get(),
          id,
          roll.cluster(),
          began.toString(),
          pinned.toString(),
          Schemas.Encoded.of(history).base64(),
          List.copyOf(copied.values()));
    } finally {
      everywhere(this::letGo);
    }
  }

  /** Until an upgrade is finished, a backup must suit the release that one may go back to. */
  private int formatOf(Roll.Entry node) throws IOException, InterruptedException {
    return Json.read(admin.askAt(node, "GET", "/format"), Integer.class);
  }

  /** It asks every node, since with the coordinator away some nodes' copies may be behind. */
  private SchemaHistory gatherSchemas() throws IOException, InterruptedException {
    var copies = new ConcurrentLinkedQueue<SchemaHistory>();
    everywhere(node ->
        copies.add(
            Json.read(admin.askAt(node, "GET", "/schemas"), Schemas.Encoded.class).decode()));
    return copies.stream().reduce(SchemaHistory.EMPTY, SchemaHistory::merge);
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

  private void copy(Roll.Entry node, Progress progress) throws IOException, InterruptedException {
    for (Map.Entry<Integer, Long> shard : Objects.requireNonNull(held.get(node)).entrySet()) {
      int number = shard.getKey();
      copied.put(
          number, folder.write(number, shard.getValue(), new Reader(node, number, progress)));
      progress.finished(number);
    }
  }

  private void letGo(Roll.Entry node) throws InterruptedException {
    try {
      admin.askAt(node, "DELETE", path);
    } catch (IOException _) {
      // It lets go by itself within a minute or so.
    }
  }

  private void everywhere(Together.Step<Roll.Entry> step) throws IOException, InterruptedException {
    Together.each(roll.nodes(), Math.max(1, roll.nodes().size()), step);
  }

  private final class Reader implements BackupFolder.Source {
    private final Roll.Entry node;
    private final int shard;
    private final Progress progress;
    private byte @Nullable [] from = {};

    Reader(Roll.Entry node, int shard, Progress progress) {
      this.node = node;
      this.shard = shard;
      this.progress = progress;
    }

    @Override
    public byte @Nullable [] next() throws IOException, InterruptedException {
      if (from == null) {
        return null;
      }
      long askedAt = System.nanoTime();
      var part = Exports.Part.decode(admin.askAt(node, "POST", path + "/shards/" + shard, from));
      from = part.next();
      progress.moved(part.puts().length);
      long shareNanos = TimeUnit.SECONDS.toNanos(part.puts().length) / bytesPerSecond;
      Thread.sleep(Duration.ofNanos(askedAt + shareNanos - System.nanoTime()));
      return part.puts();
    }
  }
}
