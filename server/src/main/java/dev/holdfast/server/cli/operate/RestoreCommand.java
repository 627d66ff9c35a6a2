package dev.holdfast.server.cli.operate;

import dev.holdfast.server.backup.BackupFolder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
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
      "A shard serves nobody until all its data is there. If this is interrupted, run it again."
    })
public final class RestoreCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "What holdfast backup wrote.")
  Path dir;

  @Mixin AdminPort admin;

  @Mixin Report report;

  /** Does what the command does, for the launcher of a local cluster. */
  public static void restore(Path backup, InetSocketAddress adminPort, @Nullable Path tls)
      throws IOException, InterruptedException {
    var admin = new AdminPort();
    admin.addresses = List.of(adminPort);
    admin.tls = tls;
    new Restore(admin, new BackupFolder(backup), new Report()).run();
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    new Restore(admin, new BackupFolder(dir), report).run();
    return 0;
  }
}
