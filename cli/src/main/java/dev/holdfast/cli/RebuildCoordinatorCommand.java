package dev.holdfast.cli;

import dev.holdfast.coordinator.Rebuilding;
import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "rebuild-coordinator",
    description = {
      "Make the coordinator's data again from the nodes' disks, when all of its own are lost.",
      "First start every member of the coordinator on an empty folder, without holdfast init, and"
          + " then restart every node. If this is refused or cut short, it may be run again."
    },
    footer = {
      "",
      "A drained node that was switched off needs --lost too. Once nodes have reported,"
          + " they can never go back to the old coordinator."
    })
final class RebuildCoordinatorCommand implements Callable<Integer> {
  private static final String CONFIRMATION = "--switched-off-for-good";

  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The new, empty coordinator's connect string.")
  ConnectString coordinator;

  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "NODE",
      showDefaultValue = Visibility.NEVER,
      description = "Nodes that will never return. Their names are barred, as by declare-lost.")
  List<String> lost = new ArrayList<>();

  /**
   * Lets the rebuild go on without the lost nodes; there is no gain to measure. It is off because
   * only a person can know that they are gone for good. Turn it on once you have made sure of that.
   * See journal/rebuilding-the-coordinator.md.
   */
  @Option(names = CONFIRMATION, description = "Confirms that these nodes can never run again.")
  boolean switchedOff;

  @Option(
      names = "--found",
      split = ",",
      paramLabel = "NODE",
      showDefaultValue = Visibility.NEVER,
      description =
          "Nodes that are back with their latest disks, though they were declared lost, or other"
              + " nodes remember other disks or voters. Any bar is lifted.")
  List<String> found = new ArrayList<>();

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      description =
          "For the nodes to report. All of it is used if a shard lacks most of its disks.")
  Duration timeout = Duration.ofSeconds(30);

  @Option(names = "--tls", paramLabel = "DIR", description = "A folder from holdfast certs.")
  @Nullable Path tls;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!lost.isEmpty() && !switchedOff) {
      throw new IllegalArgumentException(
          "a node that is only paused or cut off may hold confirmed writes that no other has."
              + " Make sure that %s can never run again, and say so with %s"
                  .formatted(String.join(" and ", lost), CONFIRMATION));
    }
    System.out.println(
        describe(
            Rebuilding.run(
                coordinator.text(),
                tls == null ? Security.OFF : Security.load(tls),
                Set.of(),
                lost.stream().map(NodeId::new).collect(Collectors.toSet()),
                found.stream().map(NodeId::new).collect(Collectors.toSet()),
                timeout)));
    return 0;
  }

  static String describe(Rebuilding.Outcome outcome) {
    var settings = outcome.settings();
    var lines = new ArrayList<String>();
    lines.add(
        "Rebuilt cluster %s as generation %d. It has %s."
            .formatted(settings.id(), settings.generation().number(), settings.shape()));
    List<NodeId> barred =
        outcome.members().stream()
            .filter(member -> member.state() == Member.State.BARRED)
            .map(Member::node)
            .toList();
    if (!barred.isEmpty()) {
      lines.add("These nodes are barred: " + barred);
    }
    if (!outcome.withoutData().isEmpty()) {
      lines.add("These nodes had no shard on their disks: " + outcome.withoutData());
    }
    if (!outcome.shut().isEmpty()) {
      lines.add(
          "%d shards stay shut, since not all of their disks reported. If a node or a volume was missing, empty no disk and accept no loss. If those disks are gone for good, holdfast accept-loss reopens the shards."
              .formatted(outcome.shut().size()));
      lines.add(
          "Before you start a node on a volume that you have found, follow"
              + " docs/runbook.md#rebuilding-again-with-a-volume-that-was-missing");
    }
    lines.add("The nodes are joining. holdfast status shows any shard that stays shut, and why.");
    return String.join("\n", lines);
  }
}
