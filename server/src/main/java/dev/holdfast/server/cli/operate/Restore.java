package dev.holdfast.server.cli.operate;

import dev.holdfast.runtime.app.Json;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.DamagedBackupException;
import dev.holdfast.server.backup.Imports;
import dev.holdfast.server.backup.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Sends each shard's file to whichever node owns the shard, in rounds, until all are open. A shard
 * whose owner fails is sent again from its start: the puts are the same, and nothing else writes.
 */
final class Restore {
  private static final int AT_ONCE = 16;
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final AdminPort admin;
  private final BackupFolder folder;
  private final Manifest manifest;
  private final Report report;
  private final Progress progress;
  private final Map<Integer, BackupFolder.Verified> verified = new ConcurrentHashMap<>();
  private final Set<Integer> emptied = new ConcurrentSkipListSet<>();
  private volatile long movedAtNanos;
  private volatile String lastFailure = "No node owns them.";

  private record Errand(Roll.Entry owner, Manifest.Shard shard) {}

  private record Restored(
      String id, String cluster, String began, int shards, long bytes, List<Integer> emptied) {}

  Restore(AdminPort admin, BackupFolder folder, Report report) throws IOException {
    this.admin = admin;
    this.folder = folder;
    this.report = report;
    manifest = folder.manifest();
    progress = new Progress(report, manifest.shards().size());
  }

  /** Returns whether every shard has the backup's data, and none has lost it since. */
  boolean run() throws IOException, InterruptedException {
    Roll nodes = admin.nodesUp();
    int shards = manifest.shards().size();
    String awaited = admin.get("/restore", Imports.Standing.class).backup();
    if (!awaited.equals(manifest.id()) || nodes.shards() != shards) {
      throw new IOException(
          "cluster %s was not made for this backup, and nothing was changed. Make a new one with holdfast init --restore %s"
              .formatted(nodes.cluster(), folder.path()));
    }
    report.progress(
        "Checking the %s of backup %s."
            .formatted(Progress.size(manifest.totalBytes()), manifest.id()));
    Together.each(
        manifest.shards(),
        Runtime.getRuntime().availableProcessors(),
        shard -> verified.put(shard.shard(), folder.verify(shard)));

    admin.ask("POST", "/schemas", manifest.schemas());
    report.progress("Loading %d shards.".formatted(shards));
    movedAtNanos = System.nanoTime();
    for (List<Errand> errands = survey(); progress.shardsLeft() > 0; errands = survey()) {
      if (System.nanoTime() - movedAtNanos > PATIENCE.toNanos()) {
        throw new IOException(
            "%d shards are still to be restored. %s See holdfast status, and then run this again."
                .formatted(progress.shardsLeft(), lastFailure));
      }
      Together.each(errands, AT_ONCE, this::load);
      Thread.sleep(PAUSE);
    }
    List<Integer> lost = List.copyOf(emptied);
    report.result(
        new Restored(
            manifest.id(), nodes.cluster(), manifest.began(), shards, manifest.totalBytes(), lost),
        lost.isEmpty()
            ? "Cluster %s is serving all %d shards, with every write that was saved before %s."
                .formatted(nodes.cluster(), shards, manifest.began())
            : """
            Cluster %s is serving all %d shards, but the backup's data is gone from %s
            They were restored, and then reopened empty after an accepted loss. A restore never
            overwrites a shard that has served. To get that data back, restore into a new cluster.\
            """
                .formatted(nodes.cluster(), shards, StatusText.shards(lost)));
    return lost.isEmpty();
  }

  private List<Errand> survey() throws InterruptedException {
    var errands = new ConcurrentLinkedQueue<Errand>();
    try {
      Together.each(
          admin.nodesUp().nodes(),
          AT_ONCE,
          node -> {
            var standing = Json.read(admin.askAt(node, "GET", "/restore"), Imports.Standing.class);
            emptied.addAll(standing.emptied());
            standing.open().forEach(progress::finished);
            standing
                .sealed()
                .forEach(it -> errands.add(new Errand(node, manifest.shards().get(it))));
          });
    } catch (IOException failure) {
      note(failure);
    }
    // In the order of shards, which mixes the nodes.
    return errands.stream().sorted(Comparator.comparingInt(it -> it.shard.shard())).toList();
  }

  private void load(Errand errand) throws DamagedBackupException, InterruptedException {
    String path = "/restore/" + manifest.id() + "/shards/" + errand.shard.shard();
    try {
      folder.read(
          Objects.requireNonNull(verified.get(errand.shard.shard())),
          chunk -> {
            admin.askAt(errand.owner, "POST", path, chunk);
            progress.moved(chunk.length);
          });
      admin.askAt(errand.owner, "POST", path + "/open/" + errand.shard.epochs());
      progress.finished(errand.shard.shard());
      movedAtNanos = System.nanoTime();
    } catch (DamagedBackupException damage) {
      throw damage;
    } catch (IOException failure) {
      note(failure);
    }
  }

  private void note(IOException failure) {
    String why = String.valueOf(failure.getMessage());
    if (!why.equals(lastFailure)) {
      lastFailure = why;
      report.progress("  will try again. " + why);
    }
  }
}
