package dev.holdfast.cli.operate;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "suspend",
    description =
        "Stop an object, on this owner and all later ones. Its requests get 503, and its messages,"
            + " timers and answers are parked. A turn that is stuck is given up, and changes"
            + " nothing.")
public final class SuspendCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TYPE/ID", description = "Such as show/demo.")
  String subject;

  @Mixin AdminPort admin;
  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    admin.ask("PUT", "/objects/" + InspectCommand.object(subject) + "/suspended", "");
    report.result(Map.of("suspending", subject), "It is suspended.");
    return 0;
  }
}
