package dev.holdfast.server.cli.operate;

import dev.holdfast.runtime.app.Json;
import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Orders;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept-loss",
    description = {
      "Reopen the shards that have lost a majority of their copies, from the best copy left, or"
          + " empty if there is none (rule D4).",
      "Writes that clients were told are saved may be gone. No other shard is touched."
    })
public final class AcceptLossCommand implements Callable<Integer> {
  private static final String CONFIRMATION = "--confirmed-writes-may-be-lost";
  private static final Duration POLL = Duration.ofMillis(200);

  @Parameters(paramLabel = "NODE", description = "Missing nodes, to be declared lost first.")
  List<String> names = List.of();

  @Mixin AdminPort admin;

  @Option(
      names = DeclareLostCommand.CONFIRMATION,
      description = "Confirms that those nodes can never run again.")
  boolean switchedOff;

  @Option(names = CONFIRMATION, description = "Confirms the loss. Without it, nothing is changed.")
  boolean accepted;

  @Mixin Report report;

  private record Outcome(List<String> barred, List<Integer> shards, List<Integer> empty) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!accepted) {
      showShut();
      throw new IllegalArgumentException(
          "writes that clients were told are saved may be gone. If no missing disk can be brought"
              + " back, say so with "
              + CONFIRMATION);
    }
    DeclareLostCommand.declare(admin, names, switchedOff, report);
    while (admin.health().nodes().stream().anyMatch(this::isYetToBeBarred)) {
      Thread.sleep(POLL);
    }
    Orders.Accepted loss =
        Json.read(
            admin.ask("POST", "/accept-loss", Orders.WRITES_MAY_BE_LOST), Orders.Accepted.class);
    if (loss.shards().isEmpty()) {
      showShut();
    }
    report.result(new Outcome(names, loss.shards(), loss.empty()), describe(loss));
    return 0;
  }

  private static String describe(Orders.Accepted loss) {
    if (loss.shards().isEmpty()) {
      return "No shard is shut for a lost majority, so no loss was accepted.";
    }
    return """
    The loss is accepted for %s
    %s

    Nothing records which writes are gone. For the objects in those shards:
      - Messages and questions that they had handled may be undone, and never sent again.
      - Others may have handled messages, and services calls, that they no longer know of.
      - Timers, calls' answers and clients' repeated requests may take effect a second time.
    Whatever is sent from now on arrives once and in order. To reconcile the rest, see
    %s\
    """
        .formatted(
            StatusText.shards(loss.shards()),
            loss.empty().isEmpty()
                ? "Each goes on from the best copy left."
                : "No copy is left of %s%nThose start empty."
                    .formatted(StatusText.shards(loss.empty())),
            StatusText.AFTER_A_LOSS);
  }

  private boolean isYetToBeBarred(ClusterHealth.Node node) {
    return names.contains(node.name()) && !node.state().equals("barred");
  }

  private void showShut() throws IOException, InterruptedException {
    admin.health().troubles().stream()
        .filter(ClusterHealth.Trouble::shut)
        .forEach(trouble -> report.progress(StatusText.of(trouble)));
  }
}
