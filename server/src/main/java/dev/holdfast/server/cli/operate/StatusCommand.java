package dev.holdfast.server.cli.operate;

import dev.holdfast.server.admin.ClusterHealth;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Show the nodes, and which shards are shut or short of a replica, why, and what to do.",
      "It exits with 0 if all shards are at full strength, 3 if some are short, and 4 if any is"
          + " shut."
    })
public final class StatusCommand implements Callable<Integer> {
  private static final int SHORT = 3;
  private static final int SHUT = 4;

  @Mixin AdminPort admin;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterHealth health = admin.health();
    report.result(health, StatusText.of(health));
    if (health.unservedShards() > 0) {
      return SHUT;
    }
    return health.underReplicatedShards() > 0 ? SHORT : 0;
  }
}
