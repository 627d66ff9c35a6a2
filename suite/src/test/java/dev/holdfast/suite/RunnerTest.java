package dev.holdfast.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunnerTest {
  private static final Duration AMPLE = Duration.ofMinutes(2);

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @Test
  void everyJobRunsAfterAFailureAndEachFailureIsNamed(@TempDir Path folder) throws Exception {
    List<Job> jobs =
        List.of(
            script("lint", "echo no good; exit 3"),
            tests(Mixed.class, ""),
            tests(CannotStart.class, ""),
            tests(Exits.class, ""),
            tests(Mixed.class, "#renamed"),
            tests(Mixed.class, "#passes"));

    assertThat(run(folder, AMPLE, jobs)).isFalse();
    assertThat(output.toString(UTF_8))
        .containsSubsequence(
            "no good",
            "FAILED lint exited with status 3",
            "Mixed.fails()",
            "CannotStart: java.lang.IllegalStateException: no cluster",
            "FAILED Exits exited before its tests had ended",
            "FAILED Mixed#renamed",
            "Tests run: 5, Failures: 1, Errors: 1, Skipped: 1",
            "FAILED: 1 of 6 jobs passed");
  }

  @Test
  void aJobThatHangsIsKilledAndFails(@TempDir Path folder) throws Exception {
    assertThat(run(folder, Duration.ZERO, List.of(script("hang", "exec sleep 600")))).isFalse();
    assertThat(output.toString(UTF_8)).contains("FAILED hang was killed");
  }

  @Test
  void noCoreIsLentTwice() throws InterruptedException {
    var cores = new Cores(Cores.parse("2-4,9").boxed().toList(), true);
    List<Integer> first = cores.take(2);
    assertThat(cores.pin(cores.take(2), List.of("x"))).containsExactly("taskset", "-c", "4,9", "x");
    cores.giveBack(first);
    assertThat(cores.take(2)).containsExactly(2, 3);
  }

  private boolean run(Path folder, Duration limit, List<Job> jobs) throws InterruptedException {
    var report = new Report(new PrintStream(output, true, UTF_8), jobs.size());
    new Runner(new Cores(List.of(0), false), folder, limit).run(jobs, report::add);
    return report.finish(0);
  }

  private static Job script(String name, String text) {
    return job(name, "sh", "-c", text);
  }

  private static Job tests(Class<?> type, String method) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String path = System.getProperty("java.class.path");
    return job(
        type.getSimpleName() + method, java, "-cp", path, TestJvm.NAME, type.getName() + method);
  }

  private static Job job(String name, String... command) {
    return new Job(name, new Cost(1, 2, true), Path.of("."), List.of(command));
  }

  static class Mixed {
    @Test
    void passes() {
      assertThat(1).isPositive();
    }

    @Test
    void fails() {
      assertThat(1).isNegative();
    }

    @Test
    void aborts() {
      Assumptions.abort("known bug");
    }
  }

  static class CannotStart extends Mixed {
    @BeforeAll
    @SuppressWarnings("DoNotCallSuggester") // JUnit is meant to call it.
    static void start() {
      throw new IllegalStateException("no cluster");
    }
  }

  static class Exits {
    @Test
    void exits() {
      System.exit(0);
    }
  }
}
