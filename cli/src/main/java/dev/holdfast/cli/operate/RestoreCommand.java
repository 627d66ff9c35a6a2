package dev.holdfast.cli.operate;

import dev.holdfast.json.Json;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.Imports;
import dev.holdfast.server.backup.Manifest;
import dev.holdfast.server.bucket.Location;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Fill a new cluster from a backup. The cluster must have been made with holdfast init"
          + " --restore BACKUP, and its nodes started. On one machine, holdfast cluster --restore"
          + " BACKUP does it all.",
      "A shard serves nobody until all its data is there. If this is interrupted, run it again.",
      "A backup of format 1 does not name its records' components, so it needs the application's"
          + " jar and settings."
    },
    footer = {
      "",
      "That jar must declare all that the backup holds, with components in their old order."
          + " The temporary folder then needs room for a copy, as it does if the cluster has more"
          + " shards than the backup.",
      "For a continuous backup, the temporary folder needs room for two copies of the data.",
      "Run this from the nodes' release. It refuses a cluster that was not made for this"
          + " backup, and exits with 1 if a shard that had opened has since lost every copy."
    })
public final class RestoreCommand implements Callable<Integer> {
  private static final int LOOKS_MAX = 50;
  private static final Duration PAUSE = Duration.ofMillis(100);

  @Parameters(
      paramLabel = "BACKUP",
      description = "What holdfast backup wrote, or where the nodes' --backup went.")
  Location location;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "The moment of a continuous backup, "
              + BackupSource.TIME
              + ". The default is the one that init chose.")
  @Nullable Instant at;

  @Mixin AdminPort admin;

  @Mixin ApplicationOptions application;
  @Mixin Report report;

  /** Does what the command does, for the launcher of a local cluster. */
  public static void restore(
      BackupSource backup,
      ApplicationOptions application,
      InetSocketAddress adminPort,
      @Nullable Path tls)
      throws IOException, InterruptedException {
    run(adminAt(adminPort, tls), backup, application, new Report());
  }

  /** For the same launcher: returns whether any shard is still waiting for a restore. */
  public static boolean isUnfinished(InetSocketAddress adminPort, @Nullable Path tls)
      throws IOException, InterruptedException {
    AdminPort admin = adminAt(adminPort, tls);
    // A shard that has only just been claimed is neither sealed nor open yet.
    for (int looks = 0; looks < LOOKS_MAX; looks++) {
      Roll roll = admin.nodesUp();
      int open = 0;
      for (Roll.Entry node : roll.nodes()) {
        var standing = Json.read(admin.askAt(node, "GET", "/restore"), Imports.Standing.class);
        if (!standing.sealed().isEmpty()) {
          return true;
        }
        open += standing.open().size();
      }
      if (open >= roll.shards()) {
        break;
      }
      Thread.sleep(PAUSE);
    }
    return false;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    return run(admin, new BackupSource(location, at), application, report) ? 0 : 1;
  }

  private static boolean run(
      AdminPort admin, BackupSource backup, ApplicationOptions application, Report report)
      throws IOException, InterruptedException {
    BackupSource source = backup.snapshot().isPresent() ? backup : momentFor(admin, backup, report);
    try (var readable = ReadableBackup.of(source, application);
        var fitted = readable.in(shardsWanted(admin, readable.folder().manifest(), report))) {
      return new Restore(admin, fitted.folder(), report, System::nanoTime).run();
    }
  }

  /** Folding takes long, so a cluster that was made for something else is refused first. */
  private static BackupSource momentFor(AdminPort admin, BackupSource backup, Report report)
      throws IOException, InterruptedException {
    Imports.Standing target = Restore.awaitAnyNode(admin, report, System::nanoTime);
    BackupSource chosen = new BackupSource(backup.location(), null).forBackup(target.backup());
    if (chosen.at() == null || !backup.admits(chosen.at())) {
      throw new IOException(
          "cluster %s was %s, and nothing was changed. Make a new one with holdfast init --restore %s%s"
              .formatted(
                  target.cluster(),
                  chosen.at() == null
                      ? "not made for this backup"
                      : "made for the moment " + dateOf(chosen.at()),
                  backup.location(),
                  backup.at() == null ? "" : " --at " + backup.at()));
    }
    report.progress(
        "Reading the moment %s from %s.".formatted(dateOf(chosen.at()), chosen.location()));
    return chosen;
  }

  private static String dateOf(Instant name) {
    return Moments.textOf(name.toEpochMilli());
  }

  /** Nothing is multiplied for a cluster that {@link Restore} will refuse anyway. */
  private static int shardsWanted(AdminPort admin, Manifest backup, Report report)
      throws IOException, InterruptedException {
    int own = backup.shards().size();
    boolean isMeant =
        Restore.awaitAnyNode(admin, report, System::nanoTime).backup().equals(backup.id());
    int wanted = isMeant ? admin.nodesUp().shards() : own;
    if (wanted != own) {
      report.progress("Dividing the backup's %d shards into %d.".formatted(own, wanted));
    }
    return wanted;
  }

  private static AdminPort adminAt(InetSocketAddress address, @Nullable Path tls) {
    var admin = new AdminPort();
    admin.addresses = List.of(address);
    admin.tls = tls;
    return admin;
  }
}
