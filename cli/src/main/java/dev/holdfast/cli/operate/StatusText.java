package dev.holdfast.cli.operate;

import static java.util.stream.Collectors.joining;

import dev.holdfast.host.release.Rollout;
import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.ClusterHealth.Node;
import dev.holdfast.server.admin.ClusterHealth.Trouble;
import dev.holdfast.server.admin.Concentration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A cluster's health, for people. */
final class StatusText {
  static final String AFTER_A_LOSS = "docs/runbook.md#holdfastlossaccepted";

  private static final String ON_SPREADING = "docs/runbook.md#holdfastmajorityinoneplace";

  private static final int SHARDS_SHOWN_MAX = 12;

  private StatusText() {}

  static String of(ClusterHealth health, Rollout rollout) {
    var text = new StringBuilder(table(health.nodes(), rollout));
    int shut = health.unservedShards();
    int ailing = health.underReplicatedShards();
    text.append(
        "\n%d shards: %d at full strength, %d short, %d shut.\n"
            .formatted(health.shards(), health.shards() - ailing, ailing - shut, shut));
    if (!health.coordinatorUp()) {
      text.append(
          "The coordinator is out of reach, or no longer holds this cluster. Owners go on serving;"
              + " takeovers and repair wait for it. Restart no node.\n");
    }
    if (!health.startingOrStopping().isEmpty()) {
      text.append(
          "Starting or stopping, and so taking no clients: %s. Restart no other node yet.\n"
              .formatted(String.join(", ", health.startingOrStopping())));
    }
    if (rollout.sharedFormat() > rollout.format() && rollout.obstacle().isEmpty()) {
      text.append(
          "Every node has format %d, and the cluster still stores format %d. Once you will not roll back, run holdfast finish-upgrade.\n"
              .formatted(rollout.sharedFormat(), rollout.format()));
    }
    rollout.deploys().forEach(remark -> text.append(remark).append('\n'));
    if (!outOfTouch(health, rollout).isEmpty()) {
      text.append(DeployProgress.ofUnreported(outOfTouch(health, rollout))).append('\n');
    }
    if (!health.shardsWithAcceptedLoss().isEmpty()) {
      text.append(
          "A loss was accepted in the past for %s. See %s\n"
              .formatted(shards(health.shardsWithAcceptedLoss()), AFTER_A_LOSS));
    }
    text.append(of(health.concentrations()));
    health.troubles().forEach(trouble -> text.append('\n').append(of(trouble)));
    return text.toString();
  }

  /** Returns the nodes that serve, and that would not have heard of a deploy. */
  static List<String> outOfTouch(ClusterHealth health, Rollout rollout) {
    return health.nodes().stream()
        .filter(it -> it.up() && rollout.deployed() != null && rollout.absent().contains(it.name()))
        .map(Node::name)
        .toList();
  }

  static String of(Trouble trouble) {
    return "%s  %s\n  why     %s\n  to do   %s\n"
        .formatted(
            trouble.shut() ? "SHUT    " : "short   ",
            shards(trouble.shards()),
            trouble.why(),
            trouble.remedy());
  }

  private static String of(List<Concentration> concentrations) {
    if (concentrations.isEmpty()) {
      return "";
    }
    return concentrations.stream()
        .map(it -> "  %s %s: %s\n".formatted(it.kind(), it.name(), shards(it.shards())))
        .collect(
            joining(
                "",
                "One place holds most copies of these shards, and its loss would shut them. See "
                    + ON_SPREADING
                    + "\n",
                ""));
  }

  static String shards(List<Integer> shards) {
    String shown =
        shards.stream().limit(SHARDS_SHOWN_MAX).map(String::valueOf).collect(joining(" "));
    return shards.size() == 1
        ? "shard " + shown
        : "%d shards: %s%s"
            .formatted(shards.size(), shown, shards.size() > SHARDS_SHOWN_MAX ? " ..." : "");
  }

  private static String table(List<Node> nodes, Rollout rollout) {
    var table =
        new Table("NODE", "ZONE", "UP", "STATE", "REPLICAS", "OWNED", "RELEASE", "JAR", "MACHINE");
    Map<String, Rollout.Node> running =
        rollout.nodes().stream().collect(Collectors.toMap(Rollout.Node::name, it -> it));
    for (Node it : nodes) {
      Rollout.Node runs = running.get(it.name());
      table.row(
          it.name(),
          it.zone(),
          it.up() ? "up" : "DOWN",
          it.state(),
          it.replicas(),
          it.owned(),
          runs == null ? "?" : runs.build().release() + " " + runs.build().commit(),
          runs == null ? "?" : runs.jar(),
          Objects.requireNonNullElse(it.machine(), "?"));
    }
    return table.toString();
  }

  /** A line about the nodes that did not answer, if there are any. */
  static String silent(List<String> nodes) {
    return nodes.isEmpty() ? "" : "\nNo answer came from " + String.join(", ", nodes) + ".\n";
  }
}
