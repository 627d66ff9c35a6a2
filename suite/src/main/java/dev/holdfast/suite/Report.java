package dev.holdfast.suite;

import dev.holdfast.suite.Result.Status;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Prints a line as each job ends, and at the end all that went wrong. */
final class Report {
  /** In a job's log, this comes before the name and stack trace of a test that failed. */
  static final String FAILED_TEST = "Failed: ";

  private static final int EXCERPT_LINES = 60;
  private static final int CLOSING_LINES = 8;

  private final PrintStream out;
  private final int jobs;
  private final List<Outcome> outcomes = new ArrayList<>();

  Report(PrintStream out, int jobs) {
    this.out = out;
    this.jobs = jobs;
  }

  synchronized void add(Outcome outcome) {
    outcomes.add(outcome);
    String verdict = outcome.passed() ? "ok" : "FAILED";
    String tests = outcome.results().isEmpty() ? "" : " (" + outcome.results().size() + ")";
    out.printf(
        "[%3d/%d] %-6s %4d s  %s%s%n",
        outcomes.size(), jobs, verdict, outcome.seconds(), outcome.job(), tests);
    if (outcome.passed() && outcome.results().isEmpty()) {
      // A check has no results to count, so its own last words are shown.
      List<String> lines = excerptOf(outcome.log());
      last(CLOSING_LINES, lines).forEach(line -> out.printf("    %.400s%n", line));
    }
  }

  /** Prints the summary, and returns whether every job passed. */
  synchronized boolean finish(long seconds) {
    List<Outcome> failed = outcomes.stream().filter(outcome -> !outcome.passed()).toList();
    for (Outcome outcome : failed) {
      out.printf("%n----- %s -----%n", outcome.job());
      excerptOf(outcome.log()).forEach(line -> out.printf("%.400s%n", line));
    }
    out.println();
    for (Outcome outcome : failed) {
      out.printf(
          "FAILED %s %s. See %s%n",
          outcome.job(), outcome.problem().orElse("has failing tests"), outcome.log());
      outcome.results().stream()
          .filter(result -> result.status().isBad())
          .forEach(result -> out.printf("  %s: %s%n", result.test(), result.reason()));
    }
    List<Result> results = outcomes.stream().flatMap(it -> it.results().stream()).toList();
    out.printf(
        "Tests run: %d, Failures: %d, Errors: %d, Skipped: %d%n",
        results.size(),
        count(results, Status.FAILURE),
        count(results, Status.ERROR),
        count(results, Status.SKIPPED));
    int passed = outcomes.size() - failed.size();
    out.printf(
        "%s: %d of %d jobs passed in %d s%n",
        passed == jobs ? "PASSED" : "FAILED", passed, jobs, seconds);
    return passed == jobs;
  }

  private static long count(List<Result> results, Status status) {
    return results.stream().filter(result -> result.status() == status).count();
  }

  /** Returns the lines from the first failed test on, or else the end of the log. */
  private static List<String> excerptOf(Path log) {
    List<String> lines;
    try {
      lines = new String(Files.readAllBytes(log), StandardCharsets.UTF_8).lines().toList();
    } catch (IOException e) {
      return List.of("Its log cannot be read: " + e);
    }
    List<String> trace =
        lines.stream()
            .dropWhile(line -> !line.startsWith(FAILED_TEST))
            .filter(line -> !line.matches("\\s+at (org\\.junit|java\\.base).*|Running .*"))
            .limit(EXCERPT_LINES)
            .toList();
    return trace.isEmpty() ? last(EXCERPT_LINES, lines) : trace;
  }

  private static List<String> last(int count, List<String> lines) {
    return lines.subList(Math.max(0, lines.size() - count), lines.size());
  }
}
