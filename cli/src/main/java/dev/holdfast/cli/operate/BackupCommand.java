package dev.holdfast.cli.operate;

import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Manifest;
import java.io.IOException;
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
  @Parameters(paramLabel = "DIR", description = "A folder on this machine, new or empty.")
  Path dir;

  @Mixin AdminPort admin;

  @Option(
      names = "--rate",
      paramLabel = "MIB",
      description = "MiB a second to read from each node.")
  int rate = 12;

  @Mixin Report report;

  Duration pause = Attempts.PAUSE;

  private record Taken(String id, String folder, String began, int shards, long bytes) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rate < 1) {
      throw new IllegalArgumentException("--rate must be at least 1");
    }
    Roll nodes = admin.nodesUp();
    var folder = new BackupFolder(dir.toAbsolutePath());
    folder.create();
    Manifest taken =
        new Attempts(admin, report, pause)
            .insist(
                nodes,
                dir + " is no backup",
                up -> new Backup(admin, up, folder, (long) rate << 20, report).take());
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
}
