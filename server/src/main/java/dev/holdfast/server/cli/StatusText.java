package dev.holdfast.server.cli;

import static java.util.stream.Collectors.joining;

import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.ClusterHealth.Node;
import dev.holdfast.server.admin.ClusterHealth.Trouble;
import java.util.List;

/** A cluster's health, for people. */
final class StatusText {
  private static final int SHARDS_SHOWN_MAX = 12;

  private StatusText() {}

  static String of(ClusterHealth health) {
    var text = new StringBuilder(table(health.nodes()));
    int shut = health.unservedShards();
    int ailing = health.underReplicatedShards();
    text.append(
        "\n%d shards: %d at full strength, %d short, %d shut.\n"
            .formatted(health.shards(), health.shards() - ailing, ailing - shut, shut));
    if (!health.coordinatorUp()) {
      text.append(
          "The coordinator is out of reach. Owners go on serving; takeovers and repair wait for"
              + " it.\n");
    }
    health.troubles().forEach(trouble -> text.append('\n').append(of(trouble)));
    return text.toString();
  }

  static String of(Trouble trouble) {
    return "%s  %s\n  why     %s\n  to do   %s\n"
        .formatted(
            trouble.shut() ? "SHUT    " : "short   ",
            shards(trouble.shards()),
            trouble.why(),
            trouble.remedy());
  }

  static String shards(List<Integer> shards) {
    String shown =
        shards.stream().limit(SHARDS_SHOWN_MAX).map(String::valueOf).collect(joining(" "));
    return shards.size() == 1
        ? "shard " + shown
        : "%d shards: %s%s"
            .formatted(shards.size(), shown, shards.size() > SHARDS_SHOWN_MAX ? " ..." : "");
  }

  private static String table(List<Node> nodes) {
    int name = nodes.stream().mapToInt(node -> node.name().length()).reduce(4, Math::max);
    int zone = nodes.stream().mapToInt(node -> node.zone().length()).reduce(4, Math::max);
    String row = "%-" + name + "s  %-" + zone + "s  %-4s  %-8s  %8s  %5s\n";
    var table =
        new StringBuilder(row.formatted("NODE", "ZONE", "UP", "STATE", "REPLICAS", "OWNED"));
    for (Node it : nodes) {
      table.append(
          row.formatted(
              it.name(),
              it.zone(),
              it.up() ? "up" : "DOWN",
              it.state(),
              it.replicas(),
              it.owned()));
    }
    return table.toString();
  }
}
