package dev.holdfast.simulator;

import dev.holdfast.simulator.core.Promise;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code ./holdfast simulate fleet}. */
@Command(
    name = "fleet",
    sortOptions = false,
    description = {
      "Starts a large cluster in three zones, destroys one node and then a whole zone, and tells"
          + " what each cost. Exits with 1 if a hold is lost or the cluster does not recover."
    })
final class FleetCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--nodes", paramLabel = "N", description = "With 16 shards for each (1000).")
  private int nodes = 1000;

  @Option(
      names = "--coordinator-rate",
      paramLabel = "N",
      description = "How many records it can change or read fresh in a second (2000).")
  private int coordinatorRate = 2000;

  @Option(names = "--seed", paramLabel = "S", description = "The seed (1).")
  private long seed = 1;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Override
  public Integer call() {
    if (nodes < FleetDrill.NODES_MIN) {
      throw new ParameterException(
          spec.commandLine(), "--nodes must be at least " + FleetDrill.NODES_MIN + ".");
    }
    if (coordinatorRate < 1) {
      throw new ParameterException(spec.commandLine(), "--coordinator-rate must be at least 1.");
    }
    PrintWriter out = spec.commandLine().getOut();
    try {
      var drill = new FleetDrill(nodes, coordinatorRate, seed);
      out.println(FleetDrill.Stage.HEADING);
      out.println(drill.start());
      out.println(drill.loseNode());
      out.println(drill.loseZone());
      out.println("All " + drill.holdsConfirmed() + " confirmed holds are still there.");
      return 0;
    } catch (Promise.Broken broken) {
      out.println("The fleet broke " + broken.getMessage());
      return 1;
    }
  }
}
