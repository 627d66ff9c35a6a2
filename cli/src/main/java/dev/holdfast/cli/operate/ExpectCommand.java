package dev.holdfast.cli.operate;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "expect",
    description =
        "Announce an object's load, so that its shard moves to larger nodes beforehand. Only the"
            + " node that is told remembers it, until it stops; telling several does no harm.")
public final class ExpectCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TYPE/ID", description = "Such as show/demo. It need not exist yet.")
  String subject;

  @Option(
      names = "--writes",
      required = true,
      paramLabel = "N",
      description = "Writes a second. 0 takes the announcement back.")
  int writes;

  @Option(
      names = "--minutes",
      paramLabel = "N",
      defaultValue = "60",
      description = "For how long from now.")
  int minutes;

  @Mixin AdminPort admin;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (writes < 0 || writes > 9_999_999 || minutes < 1 || minutes > 99_999) {
      throw new IllegalArgumentException("--writes is 0 to 9999999, and --minutes 1 to 99999");
    }
    String object = "/objects/" + InspectCommand.object(subject);
    admin.ask("PUT", object + "/expected/" + writes + "/minutes/" + minutes, "");
    report.result(
        Map.of("expected", subject),
        "The balancer will weigh it so. Run holdfast inspect %s to see where it is."
            .formatted(subject));
    return 0;
  }
}
