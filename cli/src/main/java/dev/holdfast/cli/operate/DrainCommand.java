package dev.holdfast.cli.operate;

import dev.holdfast.server.admin.ClusterHealth;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = {
      "Move all of a node's replicas to other nodes, and wait for full strength without it.",
      "The cluster goes on with it if this command is interrupted. It lasts until it is undone."
    })
public final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofSeconds(1);

  @Parameters(paramLabel = "NODE", description = "The node's name.")
  String name;

  @Mixin AdminPort admin;

  /**
   * Reverses the command, whose usual purpose is to empty a node. Turn it on when the node is to
   * stay after all. There is no gain to measure, and journal/operators-commands.md, the entry on
   * these commands, does not discuss it.
   */
  @Option(names = "--undo", description = "Let the node hold replicas again.")
  boolean undo;

  /**
   * Frees the terminal, and makes the drain no faster. It is off so that success means that the
   * node may be stopped. Turn it on in a script that watches the status itself. Nothing was
   * measured, and journal/operators-commands.md, the entry on these commands, does not discuss it.
   */
  @Option(names = "--no-wait", description = "Return at once; holdfast status shows the progress.")
  boolean noWait;

  @Mixin Report report;

  private record Outcome(String node, String state) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    admin.order(undo ? "DELETE" : "PUT", name, "drain", "");
    if (undo) {
      report.result(new Outcome(name, "active"), name + " may hold replicas again.");
    } else if (noWait) {
      report.result(new Outcome(name, "draining"), name + " is draining.");
    } else {
      report.progress(name + " is draining.");
      awaitEmpty();
      report.result(new Outcome(name, "empty"), name + " holds nothing, and can be switched off.");
    }
    return 0;
  }

  private void awaitEmpty() throws IOException, InterruptedException {
    String shown = "";
    boolean begun = false;
    while (true) {
      ClusterHealth health = admin.health();
      ClusterHealth.Node node =
          health.nodes().stream().filter(it -> it.name().equals(name)).findAny().orElseThrow();
      // The node that answers hears of the order a moment after it was written.
      boolean active = node.state().equals("active");
      if (begun && active) {
        throw new IOException("someone has undone the draining of " + name);
      }
      begun = !active;
      if (begun
          && node.replicas() == 0
          && node.leftOut() == 0
          && health.underReplicatedShards() == 0) {
        return;
      }
      String progress = progress(node, health);
      if (!progress.equals(shown)) {
        shown = progress;
        report.progress(progress);
      }
      Thread.sleep(POLL);
    }
  }

  private static String progress(ClusterHealth.Node node, ClusterHealth health) {
    return "  %d replicas left, of which it owns %d%s%s%s"
        .formatted(
            node.replicas(),
            node.owned(),
            node.leftOut() == 0
                ? ""
                : "; %d shards that a rebuild left shut may need its copies (see holdfast status)"
                    .formatted(node.leftOut()),
            node.replicas() > 0 || health.underReplicatedShards() == 0
                ? ""
                : "; %d shards are not at full strength yet (see holdfast status)"
                    .formatted(health.underReplicatedShards()),
            health.coordinatorUp() ? "" : "; waiting for the coordinator");
  }
}
