package dev.holdfast.simulator.engine;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ./holdfast simulate engine}. */
@Command(
    name = "engine",
    sortOptions = false,
    description = {
      "Measures what a paid hold costs the object engine, without sockets, replicas or a disk."
          + " Larkfield runs on one thread, at ten holds every half millisecond of simulated time."
          + " Times are that thread's CPU. Each figure is the median of the later half of the"
          + " rounds."
    })
public final class EngineCommand implements Runnable {
  private static final int HOLDS_MAX = 2_000_000;

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "WORKLOAD",
      description = {
        "hot: one show. tickets: the same, and 60%% of the holds send a ticket to a new account."
            + " cold: each hold loads a show. outage: as hot, with the provider down until the last"
            + " hold. takeover: the same, and a new owner sends the charges. The first three by"
            + " default."
      })
  private List<Workload> workloads = List.of(Workload.HOT, Workload.TICKETS, Workload.COLD);

  @Option(names = "--holds", paramLabel = "N", description = "Holds in each round (50000).")
  private int holds = 50_000;

  @Option(names = "--rounds", paramLabel = "N", description = "Rounds of each workload (6).")
  private int rounds = 6;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Override
  public void run() {
    if (holds < 1 || holds > HOLDS_MAX || rounds < 1) {
      throw new ParameterException(
          spec.commandLine(), "--holds must be 1 to " + HOLDS_MAX + ", and --rounds at least 1.");
    }
    PrintWriter out = spec.commandLine().getOut();
    out.println(
        "each hold  worker us  loop us  calls us  garbage B  logged B  entries  store reads");
    for (Workload workload : workloads) {
      List<Cost> all =
          IntStream.range(0, rounds).mapToObj(n -> new Round(workload, holds, n).play()).toList();
      List<Cost> warm = all.subList(rounds / 2, rounds);
      out.printf(
          Locale.ROOT,
          "%-9s %10.2f %8.2f %9.2f %10.0f %9.0f %8.2f %12.2f%n",
          workload.name().toLowerCase(Locale.ROOT),
          median(warm, Cost::workerMicros),
          median(warm, Cost::loopMicros),
          median(warm, Cost::callsMicros),
          median(warm, Cost::garbageBytes),
          median(warm, Cost::loggedBytes),
          median(warm, Cost::entries),
          median(warm, Cost::storeReads));
    }
  }

  private static double median(List<Cost> costs, ToDoubleFunction<Cost> figure) {
    return costs.stream().mapToDouble(figure).sorted().toArray()[costs.size() / 2];
  }
}
