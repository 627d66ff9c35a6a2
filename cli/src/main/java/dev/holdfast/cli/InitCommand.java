package dev.holdfast.cli;

import dev.holdfast.cli.operate.BackupSource;
import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.coordinator.Founding;
import dev.holdfast.host.security.Security;
import dev.holdfast.server.bucket.Location;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Make a new cluster on a running coordinator, which may be any ZooKeeper ensemble.",
      "Its shards are placed when the first nodes have all started. Repeating this does no harm."
    })
final class InitCommand implements Callable<Integer> {
  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "A ZooKeeper connect string.")
  ConnectString coordinator;

  @Option(
      names = "--nodes",
      required = true,
      paramLabel = "N",
      showDefaultValue = Visibility.NEVER,
      description = "How many nodes the cluster starts with.")
  int nodes;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Only a restore changes it: take 16 for each node that the cluster may grow to.")
  @Nullable Integer shards;

  @Option(names = "--replicas", paramLabel = "3|5", description = "Copies of each shard.")
  int replicas = 3;

  @Option(names = "--tls", paramLabel = "DIR", description = "A folder from holdfast certs.")
  @Nullable Path tls;

  @Option(
      names = "--restore",
      paramLabel = "BACKUP",
      description =
          "A backup. --shards is then its number, or a multiple. The cluster serves nobody until"
              + " holdfast restore has loaded it.")
  @Nullable Location restore;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "The moment of a continuous backup, "
              + BackupSource.TIME
              + ". The default is the newest.")
  @Nullable Instant at;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var beginning = Beginning.of(BackupSource.of(restore, at, "--restore"));
    var wanted = ClusterSettings.ofNewCluster(beginning.shards(shards, nodes), replicas, nodes);
    ClusterSettings made =
        Founding.initialise(
            coordinator.text(),
            tls == null ? Security.OFF : Security.load(tls),
            wanted.restoring(beginning.backup()),
            beginning.schemas());
    System.out.println("Cluster " + made.id() + " has " + made.shape() + ".");
    return 0;
  }
}
