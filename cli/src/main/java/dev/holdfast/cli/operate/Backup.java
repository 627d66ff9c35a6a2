package dev.holdfast.cli.operate;

import dev.holdfast.json.Json;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/** One attempt at a backup. */
final class Backup {
  private final AdminPort admin;
  private final Roll roll;
  private final BackupFolder folder;
  private final PinnedCluster cluster;
  private final Report report;
  private final Map<Integer, Manifest.Shard> copied = new ConcurrentSkipListMap<>();

  Backup(AdminPort admin, Roll roll, BackupFolder folder, long bytesPerSecond, Report report) {
    this.admin = admin;
    this.roll = roll;
    this.folder = folder;
    cluster = new PinnedCluster(admin, roll, bytesPerSecond);
    this.report = report;
  }

  Manifest take() throws IOException, InterruptedException {
    Instant began = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    try {
      cluster.pin();
      Instant pinned = Instant.now().plusMillis(1).truncatedTo(ChronoUnit.MILLIS);
      cluster.confirm();
      var stored = new AtomicInteger();
      cluster.everywhere(node -> stored.accumulateAndGet(cluster.formatOf(node), Math::max));
      report.progress(
          "Pinned %d shards on %d nodes in %d ms. Copying them."
              .formatted(
                  roll.shards(), roll.nodes().size(), Duration.between(began, pinned).toMillis()));

      SchemaHistory history = gatherSchemas();
      var progress = new Progress(report, roll.shards());
      cluster.readAll(
          progress,
          (shard, epochs, chunks) -> copied.put(shard, folder.write(shard, epochs, chunks)));
      return new Manifest(
          stored.get(),
          roll.cluster() + "-" + cluster.id(), // A restored shard then names its source.
          roll.cluster(),
          began.toString(),
          pinned.toString(),
          Schemas.Encoded.of(history).base64(),
          List.copyOf(copied.values()));
    } finally {
      cluster.release();
    }
  }

  /** It asks every node, since with the coordinator away some nodes' copies may be behind. */
  private SchemaHistory gatherSchemas() throws IOException, InterruptedException {
    var copies = new ConcurrentLinkedQueue<SchemaHistory>();
    cluster.everywhere(node ->
        copies.add(
            Json.read(admin.askAt(node, "GET", "/schemas"), Schemas.Encoded.class).decode()));
    return copies.stream().reduce(SchemaHistory.EMPTY, SchemaHistory::merge);
  }
}
