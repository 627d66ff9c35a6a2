package dev.holdfast.simulator;

import dev.holdfast.simulator.engine.EngineCommand;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code ./holdfast simulate}. */
@Command(
    name = "holdfast simulate",
    sortOptions = false,
    subcommands = {FleetCommand.class, EngineCommand.class},
    description = {
      "Runs the production code on a fake network, disk and clock, under faults, and checks its"
          + " promises. A seed always runs the same way. Exits with 1 if any seed fails."
    })
public final class Main implements Callable<Integer> {
  private static final long PROGRESS_NANOS = 2_000_000_000L;

  @Spec private CommandSpec spec;

  @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run (1000).")
  private long seeds = 1000;

  @Option(names = "--from", paramLabel = "S", description = "The first of them (1).")
  private long from = 1;

  @Option(names = "--seed", paramLabel = "S", description = "Run this one seed.")
  private @Nullable Long seed;

  /**
   * Shows how a seed came to fail. It is off because a sweep needs only verdicts. Turn it on for a
   * seed that failed. Its cost was not measured. See journal/simulator.md.
   */
  @Option(names = "--trace", description = "With --seed: tell what happens.")
  private boolean trace;

  /**
   * Shows what the nodes sent each other. It is off because frames bury the rest of a trace. Turn
   * it on when the trace alone does not explain a failure. Its cost was not measured. See
   * journal/simulator.md.
   */
  @Option(names = "--frames", description = "With --seed: tell of every frame too.")
  private boolean frames;

  /**
   * Shows whether a bug reaches a client. It is off because it catches less: a missing sync in 78
   * of 600 seeds, against 107 of 107 with the oracle. Turn it on to judge the outside checks
   * against a plant. See journal/simulator.md.
   */
  @Option(names = "--outside-only", description = "Check only what clients and services see.")
  private boolean outsideOnly;

  /**
   * Covers accepted losses: 40 of its first 40 seeds caught a bug that the usual storm could not.
   * It is off because the usual checks forgive no loss. Turn it on, as a second sweep, after
   * changing messages, repair or accept-loss. See journal/message-numbers-after-a-loss.md.
   */
  @Option(names = "--losses", description = "Lose majorities, accept that, and check messages.")
  private boolean losses;

  @Option(names = "--backups", description = "Back up continuously, and restore random moments.")
  private boolean backups;

  @Option(names = "--threads", paramLabel = "N", description = "Seeds at once (one for each core).")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", paramLabel = "N", description = "Stop after so many (10).")
  private int failuresMax = 10;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  private long progressAt = System.nanoTime();

  public static void main(String[] arguments) {
    // Not logback.xml, which would also silence the tests of whoever uses the testkit.
    System.setProperty("logback.configurationFile", "logback-silent.xml");
    System.exit(
        new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    require(seeds > 0 && threads > 0 && failuresMax > 0, "Counts must be at least 1.");
    require(seed != null || !(trace || frames), "--trace and --frames need --seed.");
    require(!(losses && backups), "Give --losses or --backups, not both.");
    PrintWriter out = spec.commandLine().getOut();
    var options = new Options(!outsideOnly, trace || frames ? out::println : null, frames);
    Sweep.Scenario scenario =
        losses ? LossSimulation::run : backups ? BackupSimulation::run : Simulation::run;
    var sweep =
        seed == null
            ? new Sweep(scenario, from, seeds, options, failuresMax)
            : new Sweep(scenario, seed, 1, options, 1);
    long began = System.nanoTime();
    sweep.run(threads, outcome -> report(sweep, outcome, out));
    if (seed == null) {
      sweep.coverage().forEach(out::println);
    }
    if (seed == null && !sweep.failures().isEmpty()) {
      out.printf(
          "To see why: ./holdfast simulate %s--trace --seed %s%n",
          losses ? "--losses " : backups ? "--backups " : "", sweep.failures().firstKey());
    }
    out.println(sweep.summary((System.nanoTime() - began) / 1e9));
    return sweep.failures().isEmpty() ? 0 : 1;
  }

  private void report(Sweep sweep, Simulation.Outcome outcome, PrintWriter out) {
    if (outcome.failure() != null) {
      out.printf(
          Locale.ROOT,
          "seed %d broke, at %.6f s, %s%n",
          outcome.seed(),
          outcome.nanos() / 1e9,
          outcome.failure().getMessage());
      if (seed != null && outcome.failure().getCause() != null) {
        outcome.failure().getCause().printStackTrace(out);
      }
    }
    if (seed == null && System.nanoTime() - progressAt > PROGRESS_NANOS) {
      progressAt = System.nanoTime();
      spec.commandLine()
          .getErr()
          .printf(
              Locale.ROOT,
              "%,d of %,d seeds, %d failed%n",
              sweep.done(),
              seeds,
              sweep.failures().size());
    }
  }

  private void require(boolean holds, String message) {
    if (!holds) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }
}
