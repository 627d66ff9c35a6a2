package dev.holdfast.bench;

import dev.holdfast.bench.cluster.Machine;
import dev.holdfast.bench.report.Trial;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;

/**
 * Searches for the highest rate that the cluster carries. Each trial is a whole run from an idle
 * start, in a process and on a cluster of its own, so that none inherits anything from another.
 */
final class CapacitySearch {
  /** Marks a run as one trial of a search. */
  static final String TRIAL = "--capacity-trial";

  /** The search ends when a rate that failed is within this ratio of one that passed. */
  private static final double PRECISION = 1.1;

  /** The first step from a guess. It is within the precision, so a good guess takes two trials. */
  private static final double SMALL_STEP = 1.09;

  private static final double LARGE_STEP = 2;
  private static final double MULTIPLE_MIN = 1 / 8.0;
  private static final double MULTIPLE_MAX = 64;

  /** Tries one multiple of the rate, and says whether the cluster carried it. */
  interface Attempt {
    boolean passes(double multiple) throws IOException, InterruptedException;
  }

  private final List<String> flags;
  private final int rate;
  private final SearchOptions options;
  private final Path out;
  private final List<String> lines = new ArrayList<>();
  private final Map<Double, Trial> finished = new HashMap<>();

  private int trialsWithWrongAnswers;

  CapacitySearch(List<String> flags, int rate, SearchOptions options, Path out) {
    this.options = options;
    this.flags = flags;
    this.rate = rate;
    this.out = out;
  }

  /**
   * Doubles or halves until the answer lies between two trials, and then bisects. 0 if all fail.
   */
  static double search(Attempt attempt) throws IOException, InterruptedException {
    return search(attempt, 1, LARGE_STEP);
  }

  /** The same from a guess, with steps that begin small and grow. */
  static double searchFrom(double guess, Attempt attempt) throws IOException, InterruptedException {
    return search(attempt, Math.clamp(guess, MULTIPLE_MIN, MULTIPLE_MAX), SMALL_STEP);
  }

  private static double search(Attempt attempt, double next, double step)
      throws IOException, InterruptedException {
    double passed = 0;
    double failed = Double.POSITIVE_INFINITY;
    while (next >= MULTIPLE_MIN && next <= MULTIPLE_MAX && failed > passed * PRECISION) {
      if (attempt.passes(next)) passed = next;
      else failed = next;
      if (passed == 0) next = failed / step;
      else if (Double.isInfinite(failed)) next = passed * step;
      else next = Math.sqrt(passed * failed);
      step = Math.min(step * step, LARGE_STEP);
    }
    return passed;
  }

  /** Returns the exit code. */
  int run() throws IOException, InterruptedException {
    double capacity =
        options.firstGuess == null
            ? search(this::passes)
            : searchFrom((double) options.firstGuess / rate, this::passes);
    lines.add(summary(capacity));
    Files.write(Files.createDirectories(out).resolve("capacity.txt"), lines);
    System.out.println("\nEach trial's figures: " + out);
    lines.forEach(System.out::println);
    return trialsWithWrongAnswers > 0 ? 1 : 0;
  }

  private boolean passes(double multiple) throws IOException, InterruptedException {
    long tried = Math.round(rate * multiple);
    var folder = out.resolve("rate-" + tried);
    var result = folder.resolve("result.json");
    Files.deleteIfExists(result);
    System.out.printf(Locale.ROOT, "%nTrying %.2f times %,d%n", multiple, rate);
    int exitCode = runTrial(List.of(TRIAL, "--rate=" + tried, "--out=" + folder));
    Optional<String> failure;
    boolean stoppedAndWrong = exitCode == Conductor.GoalMissedException.EXIT_CODE_WRONG;
    if (stoppedAndWrong || exitCode == Conductor.GoalMissedException.EXIT_CODE) {
      if (stoppedAndWrong) trialsWithWrongAnswers++;
      failure = Optional.of("over 1% of requests took more than 10 ms, so it was stopped");
    } else if (Files.exists(result)) {
      var trial = new Trial(JsonMapper.shared().readTree(result));
      finished.put(multiple, trial);
      if (trial.wrong() > 0) trialsWithWrongAnswers++;
      failure = trial.failure();
    } else {
      throw new IOException("the trial at " + tried + " a second could not be run");
    }
    lines.add(String.format(Locale.ROOT, "  %5.2f times: %s", multiple, failure.orElse("carried")));
    return failure.isEmpty();
  }

  private int runTrial(List<String> overrides) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(options.launcher));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName()));
    int ownFlags = flags.contains("--") ? flags.indexOf("--") : flags.size();
    command.addAll(flags.subList(0, ownFlags));
    command.addAll(overrides);
    command.addAll(flags.subList(ownFlags, flags.size()));
    var process = new ProcessBuilder(command).inheritIO().start();
    var stop = new Thread(process::destroy);
    Runtime.getRuntime().addShutdownHook(stop);
    int exitCode = process.waitFor();
    Runtime.getRuntime().removeShutdownHook(stop);
    return exitCode;
  }

  private String summary(double capacity) {
    var parts = new ArrayList<String>();
    var best = finished.get(capacity);
    if (best == null) {
      parts.add(String.format(Locale.ROOT, "capacity: under %.3f times %d", MULTIPLE_MIN, rate));
    } else {
      parts.add(String.format(Locale.ROOT, "capacity: %.2f times %d", capacity, rate));
      parts.add("rate " + Math.round(capacity * rate) + "/s");
      parts.addAll(best.figures());
      for (var event : best.run().path("events"))
        parts.add("after " + event.path("event").asString());
      best.run().path("remarks").forEach(remark -> parts.add(remark.asString()));
      if (best.measuredItself()) parts.add("THE GENERATOR LAGGED");
    }
    parts.add(Machine.processor());
    parts.add(
        trialsWithWrongAnswers > 0
            ? "WRONG ANSWERS in " + trialsWithWrongAnswers + " trials"
            : "no wrong answer in the " + finished.size() + " trials that were audited");
    return String.join(", ", parts);
  }
}
