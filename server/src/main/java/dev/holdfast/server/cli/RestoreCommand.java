package dev.holdfast.server.cli;

import dev.holdfast.server.backup.BackupFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Fill a new cluster from a backup. The cluster must have been made with holdfast init"
          + " --restore DIR, and its nodes started. On one machine, holdfast cluster --restore DIR"
          + " does it all.",
      "A shard serves nobody until all its data is there. If this is interrupted, run it again."
    })
final class RestoreCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "What holdfast backup wrote.")
  Path dir;

  @Mixin AdminPort admin;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new Restore(admin, new BackupFolder(dir), report).run();
    return 0;
  }
}
