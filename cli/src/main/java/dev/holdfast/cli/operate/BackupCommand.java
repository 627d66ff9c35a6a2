package dev.holdfast.cli.operate;

import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Manifest;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Copy a running cluster's data to a new folder. Clients are served throughout.",
      "The backup holds every write that was saved before it began, and none that was not saved."
          + " Each message between objects is in it exactly once: as handled, or as still to be."
    },
    footer = {
      "",
      "backup.json has the checksums of the shards' files, and backup.json.sha256 has its"
          + " own. Its times are by this machine's clock."
    })
public final class BackupCommand implements Callable<Integer> {
  private static final int ATTEMPTS = 8;

  @Parameters(paramLabel = "DIR", description = "A folder on this machine, new or empty.")
  Path dir;

  @Mixin AdminPort admin;

  @Option(
      names = "--rate",
      paramLabel = "MIB",
      description = "MiB a second to read from each node.")
  int rate = 12;

  @Mixin Report report;

  Duration pause = Duration.ofSeconds(2);

  private record Taken(String id, String folder, String began, int shards, long bytes) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rate < 1) {
      throw new IllegalArgumentException("--rate must be at least 1");
    }
    Roll nodes = admin.nodesUp();
    var folder = new BackupFolder(dir.toAbsolutePath());
    folder.create();
    Manifest taken = insist(nodes, folder);
    folder.finish(taken);
    int shards = taken.shards().size();
    report.result(
        new Taken(taken.id(), folder.path().toString(), taken.began(), shards, taken.totalBytes()),
        "Backup %s is in %s: %d shards, %s.%nIt holds every write that was saved before %s."
            .formatted(
                taken.id(),
                folder.path(),
                shards,
                Progress.size(taken.totalBytes()),
                taken.began()));
    return 0;
  }

  /** Parts of two attempts would not be of one moment, so each starts from nothing. */
  private Manifest insist(Roll first, BackupFolder folder)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        Roll nodes = attempt == 1 ? first : admin.nodesUp();
        nodes.requireCluster(first.cluster());
        return new Backup(admin, nodes, folder, (long) rate << 20, report).take();
      } catch (FileSystemException local) {
        throw local;
      } catch (IOException failure) {
        if (attempt == ATTEMPTS) {
          throw new IOException(
              "gave up after %d attempts, and %s is no backup. %s"
                  .formatted(ATTEMPTS, dir, failure.getMessage()),
              failure);
        }
        report.progress("Starting over. " + failure.getMessage());
        Thread.sleep(pause);
      }
    }
  }
}
