package dev.holdfast.cli.operate;

import dev.holdfast.json.Json;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Imports;
import dev.holdfast.server.backup.Manifest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Fill a new cluster from a backup. The cluster must have been made with holdfast init"
          + " --restore DIR, and its nodes started. On one machine, holdfast cluster --restore DIR"
          + " does it all.",
      "A shard serves nobody until all its data is there. If this is interrupted, run it again.",
      "A backup of format 1 does not name its records' components, so it needs the application's"
          + " jar and settings."
    },
    footer = {
      "",
      "That jar must declare all that the backup holds, with components in their old order."
          + " The temporary folder then needs room for a copy, as it does if the cluster has more"
          + " shards than the backup.",
      "Run this from the nodes' release. It refuses a cluster that was not made for this"
          + " backup, and exits with 1 if a shard that had opened has since lost every copy."
    })
public final class RestoreCommand implements Callable<Integer> {
  private static final int LOOKS_MAX = 50;
  private static final Duration PAUSE = Duration.ofMillis(100);

  @Parameters(paramLabel = "DIR", description = "What holdfast backup wrote.")
  Path dir;

  @Mixin AdminPort admin;

  @Mixin ApplicationOptions application;
  @Mixin Report report;

  /** Does what the command does, for the launcher of a local cluster. */
  public static void restore(
      Path backup, ApplicationOptions application, InetSocketAddress adminPort, @Nullable Path tls)
      throws IOException, InterruptedException {
    run(adminAt(adminPort, tls), new BackupFolder(backup), application, new Report());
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
    return run(admin, new BackupFolder(dir), application, report) ? 0 : 1;
  }

  private static boolean run(
      AdminPort admin, BackupFolder backup, ApplicationOptions application, Report report)
      throws IOException, InterruptedException {
    try (var readable = ReadableBackup.of(backup, application);
        var fitted = readable.in(shardsWanted(admin, readable.folder().manifest(), report))) {
      return new Restore(admin, fitted.folder(), report, System::nanoTime).run();
    }
  }

  /** Nothing is multiplied for a cluster that {@link Restore} will refuse anyway. */
  private static int shardsWanted(AdminPort admin, Manifest backup, Report report)
      throws IOException, InterruptedException {
    int own = backup.shards().size();
    boolean isMeant = admin.get("/restore", Imports.Standing.class).backup().equals(backup.id());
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
