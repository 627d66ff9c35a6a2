package dev.holdfast.cli.operate;

import dev.holdfast.server.admin.Parked;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "parked",
    description =
        "List the objects that are quarantined, suspended or stuck, and the messages, timers and"
            + " answers that are parked. Later messages from the same sender wait behind each.",
    footer = {
      "",
      "Each node lists up to 100 objects and 100 events, with 5 events for each object. An"
          + " object that needs another jar is listed as waiting for a minute, up to 64 for each"
          + " shard. One that is backlogged refuses writes until its receivers catch up.",
      "--drop exits with 1 if its event is not listed."
    })
public final class ParkedCommand implements Callable<Integer> {
  @Option(
      names = "--retry",
      paramLabel = "TYPE/ID",
      description = "Have this object run, and try its events again, once its handler is mended.")
  @Nullable String retry;

  @ArgGroup(exclusive = false)
  @Nullable Drop drop;

  @Mixin AdminPort admin;

  @Mixin Report report;

  static final class Drop {
    @Option(
        names = "--drop",
        required = true,
        paramLabel = "TYPE/ID",
        description = "Delete one event of this object for good, and have it try the others.")
    String object = "";

    @Option(
        names = "--event",
        required = true,
        paramLabel = "NAME",
        description = "Which event to drop, exactly as it is listed.")
    String event = "";
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (retry != null) {
      admin.ask("POST", "/parked/" + InspectCommand.object(retry) + "/retry", "");
      report.result(Map.of("retrying", retry), ParkedText.RETRYING);
    } else if (drop != null) {
      admin.ask("POST", "/parked/" + InspectCommand.object(drop.object) + "/drop", drop.event);
      report.result(Map.of("dropping", drop.event), "The event is dropped.");
    } else {
      Parked all = admin.get("/parked", Parked.class);
      report.result(all, ParkedText.of(all));
    }
    return 0;
  }
}
