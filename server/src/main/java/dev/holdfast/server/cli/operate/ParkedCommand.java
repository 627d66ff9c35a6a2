package dev.holdfast.server.cli.operate;

import dev.holdfast.server.admin.Parked;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "parked",
    description =
        "List the messages whose handlers kept throwing. Later ones from the same sender wait"
            + " behind each.")
public final class ParkedCommand implements Callable<Integer> {
  @Option(
      names = "--retry",
      paramLabel = "TYPE/ID",
      description = "Have this receiver try its messages again, once its handler is mended.")
  @Nullable String retry;

  @Mixin AdminPort admin;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (retry != null) {
      admin.ask("POST", "/parked/" + InspectCommand.object(retry) + "/retry", "");
      report.result(
          Map.of("retrying", retry),
          "Its owner has been asked. Run holdfast parked to see what is left.");
      return 0;
    }
    Parked all = admin.get("/parked", Parked.class);
    var table = new Table("RECEIVER", "SENDER", "MESSAGE", "WAITING", "FAILURE");
    all.parked()
        .forEach(
            it -> table.row(it.receiver(), it.sender(), it.message(), it.waiting(), it.failure()));
    report.result(
        all,
        (all.parked().isEmpty() ? "No message is parked.\n" : table)
            + (all.unlisted() == 0 ? "" : "and " + all.unlisted() + " more.\n")
            + StatusText.silent(all.silent()));
    return 0;
  }
}
