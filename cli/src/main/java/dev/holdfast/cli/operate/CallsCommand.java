package dev.holdfast.cli.operate;

import dev.holdfast.server.admin.TroubledCalls;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "calls",
    description =
        "List the outside calls that are failing or in doubt, or retry or end one. A timer does"
            + " not fire while a call that it guards is in doubt.",
    footer = {
      "",
      "--retry and --end wait up to 5 s for the owner, and --end until it is saved. They"
          + " exit with 1 if that fails, or if there is no such open call."
    })
public final class CallsCommand implements Callable<Integer> {
  @ArgGroup(exclusive = false)
  @Nullable Order order;

  @Mixin AdminPort admin;

  @Mixin Report report;

  static final class Order {
    @ArgGroup(multiplicity = "1")
    Verb verb = new Verb();

    @Option(
        names = "--call",
        required = true,
        paramLabel = "ID",
        description = "Which call, exactly as it is listed.")
    String call = "";
  }

  static final class Verb {
    @Option(
        names = "--retry",
        required = true,
        paramLabel = "TYPE/ID",
        description = "Send one call of this object again now, under the same key.")
    String retry = "";

    @Option(
        names = "--end",
        required = true,
        paramLabel = "TYPE/ID",
        description =
            "Give one call of this object up for good, so that the timers that guard it may fire."
                + " The service may have acted on it. An httpCaller's handler is told that it has"
                + " expired, and any other never runs.")
    @Nullable String end;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (order == null) {
      TroubledCalls all = admin.get("/calls", TroubledCalls.class);
      report.result(all, textOf(all));
    } else if (order.verb.end != null) {
      admin.ask("POST", "/calls/" + InspectCommand.object(order.verb.end) + "/end", order.call);
      report.result(Map.of("ended", order.call), "The call has ended, and will not be sent again.");
    } else {
      admin.ask("POST", "/calls/" + InspectCommand.object(order.verb.retry) + "/retry", order.call);
      report.result(Map.of("retrying", order.call), "The call is being tried again.");
    }
    return 0;
  }

  private static String textOf(TroubledCalls all) {
    var table = new Table("OBJECT", "CALL", "PATH", "SECONDS", "ATTEMPTS", "LAST FAILURE", "DOUBT");
    for (TroubledCalls.Call it : all.calls()) {
      Object age = it.ageMillis() < 0 ? "?" : TimeUnit.MILLISECONDS.toSeconds(it.ageMillis());
      table.row(it.object(), it.id(), it.path(), age, it.attempts(), it.lastFailure(), it.doubt());
    }
    int most = TroubledCalls.LISTED_PER_NODE_MAX;
    return (all.calls().isEmpty() ? "No call is failing.\n" : table + "\n")
        + "Calls in doubt: %d.\n".formatted(all.inDoubt())
        + (all.calls().size() < most ? "" : "Each node lists %d calls at most.\n".formatted(most))
        + StatusText.silent(all.silent());
  }
}
