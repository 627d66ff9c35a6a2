package dev.holdfast.cli.operate;

import dev.holdfast.host.release.Rollout;
import dev.holdfast.json.Json;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "finish-upgrade",
    description = {
      "Switch on the stored format of a new release of Holdfast. Every node must have it.",
      "Until then any node can go back to the release before. Afterwards none can.",
      "Between releases that store the same format, it changes nothing."
    },
    footer = {
      "",
      "It exits with 0 in that case even if some nodes are old, so check their releases"
          + " with holdfast status."
    })
public final class FinishUpgradeCommand implements Callable<Integer> {
  @Mixin AdminPort admin;
  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Rollout rollout = Json.read(admin.ask("POST", "/finish-upgrade", ""), Rollout.class);
    report.result(
        rollout,
        "The cluster stores format %d, the newest that its nodes have."
            .formatted(rollout.format()));
    return 0;
  }
}
