package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.core.Moment;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SimulatorTest {
  static final int THREADS = Runtime.getRuntime().availableProcessors();

  private static final Options QUIET = new Options(true, null, false);

  @Test
  void randomSeedsKeepEveryPromiseAndReachEveryMoment() throws InterruptedException {
    Sweep sweep = new Sweep(1, 500, QUIET, 1).run(THREADS, _ -> {});

    assertThat(sweep.failures()).isEmpty();
    assertThat(Moment.values())
        .allSatisfy(
            moment -> assertThat(sweep.seedsReaching(moment)).as("%s", moment).isGreaterThan(10));
  }

  @Test
  void aSeedReplaysExactlyWhetherOrNotItIsTracedOrRunsBesideOthers() throws InterruptedException {
    var together = new TreeMap<Long, Long>();
    new Sweep(1, 30, QUIET, 1).run(THREADS, o -> together.put(o.seed(), o.story().fingerprint()));

    together.forEach((seed, fingerprint) ->
        assertThat(Simulation.run(seed, new Options(false, _ -> {}, true)).story().fingerprint())
            .as("seed %d", seed)
            .isEqualTo(fingerprint));
    assertThat(together.values()).hasSize(30).doesNotHaveDuplicates();
  }

  /** Hash codes of identities and the order of {@code Set.of} differ only between processes. */
  @Test
  void aSeedTellsTheSameStoryInAnotherProcess() throws Exception {
    for (String seed : List.of("1", "2", "3")) {
      String java = ProcessHandle.current().info().command().orElseThrow();
      var command = new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path")));
      command.add("-Dholdfast.salt=" + System.getProperty("holdfast.salt", "0"));
      command.addAll(List.of(Main.class.getName(), "--seed", seed, "--frames"));
      Process other = new ProcessBuilder(command).redirectErrorStream(true).start();

      List<String> there = other.inputReader().lines().toList();
      List<String> here = run(0, "--seed", seed, "--frames");

      // The last line has the real time that the run took.
      assertThat(there.subList(0, there.size() - 1).equals(here.subList(0, here.size() - 1)))
          .as("seed %s", seed)
          .isTrue();
      assertThat(here).hasSizeGreaterThan(1000);
    }
  }

  @Test
  void theCommandEndsInOneSummaryLine() {
    assertThat(run(0, "--seeds", "3", "--from", "40", "--threads", "1").getLast())
        .startsWith("PASSED: 3 seeds from 40, 0 failed;");
  }

  @Test
  void aTraceOfManySeedsIsRefused() {
    assertThat(run(2, "--trace").getFirst()).isEqualTo("--trace and --frames need --seed.");
  }

  private static List<String> run(int exitCode, String... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    var command = new CommandLine(new Main()).setOut(writer).setErr(writer);
    assertThat(command.execute(arguments)).isEqualTo(exitCode);
    return output.toString().lines().toList();
  }
}
