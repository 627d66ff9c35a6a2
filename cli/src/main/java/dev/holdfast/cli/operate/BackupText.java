package dev.holdfast.cli.operate;

import dev.holdfast.server.admin.BackupHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The continuous backup's health, for people. */
final class BackupText {
  private static final String RUNBOOK = "docs/runbook.md#holdfastbackupbehind";

  private BackupText() {}

  /** It is empty if no node uploads. */
  static String of(BackupHealth health) {
    if (health.nodes().isEmpty()) {
      return "";
    }
    double lag =
        health.nodes().stream().mapToDouble(BackupHealth.Node::lagSeconds).max().orElseThrow();
    List<String> troubles = troublesOf(health);
    return String.format(Locale.ROOT, "\nThe continuous backup is %.1f s behind.", lag)
        + (troubles.isEmpty() ? "\n" : " See " + RUNBOOK + "\n")
        + troubles.stream()
            .map(it -> "  " + it.replaceAll("\\p{Cc}", " ") + "\n")
            .collect(Collectors.joining());
  }

  static List<String> troublesOf(BackupHealth health) {
    var troubles = new ArrayList<String>();
    if (!health.nodes().isEmpty() && !health.without().isEmpty()) {
      troubles.add(
          "No new moment can be restored while these lack --backup: "
              + String.join(", ", health.without()));
    }
    if (health.nodes().stream()
            .map(BackupHealth.Node::backup)
            .filter(it -> !it.isEmpty())
            .distinct()
            .count()
        > 1) {
      troubles.add(
          "The nodes write to different places. They must all see one folder, or one bucket.");
    }
    for (BackupHealth.Node node : health.nodes()) {
      if (!node.failure().isEmpty()) {
        troubles.add(node.name() + " is failing: " + node.failure());
      } else if (node.shardsWithoutBase() > 0) {
        troubles.add(
            "%s has yet to copy %d shards whole.".formatted(node.name(), node.shardsWithoutBase()));
      }
    }
    if (troubles.isEmpty()
        && health.nodes().stream().anyMatch(it -> it.lagSeconds() > BackupHealth.LAG_SECONDS_MAX)) {
      troubles.add("The place is slow or has lost files, or a shard is not open.");
    }
    return troubles;
  }
}
