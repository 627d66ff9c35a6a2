package dev.holdfast.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Runs the tests that {@code ./holdfast test} has built. See journal/parallel-tests.md. */
final class Main {
  /** Only tells a job that hangs from one that is slow, even on two cores. */
  private static final Duration JOB_LIMIT = Duration.ofMinutes(20);

  private Main() {}

  /** Takes the repository's folder, and then the user's arguments. */
  public static void main(String[] words) throws IOException, InterruptedException {
    Path root = Path.of(words[0]);
    var arguments = new ArrayList<>(List.of("-Dholdfast.root=" + root));
    arguments.addAll(List.of(words).subList(1, words.length));
    try {
      System.exit(run(root, plan(root, Request.parse(arguments))) ? 0 : 1);
    } catch (IllegalArgumentException e) {
      System.err.println("holdfast: " + e.getMessage());
      System.exit(2);
    }
  }

  private static List<Job> plan(Path root, Request request) throws IOException {
    List<MavenModule> modules = MavenModule.allOf(root);
    MavenModule suite =
        modules.stream().filter(module -> module.name().equals("suite")).findAny().orElseThrow();
    var costs = new Costs(Files.readAllLines(suite.folder().resolve("costs.txt")));
    var planner = new Planner(request, costs, suite.classPath());
    modules.forEach(planner::addTests);
    try (var scripts = Files.list(root.resolve(".ci/checks"))) {
      scripts.sorted().forEach(script -> planner.addCheck(root, script));
    }
    return planner.jobs();
  }

  private static boolean run(Path root, List<Job> jobs) throws IOException, InterruptedException {
    long start = System.nanoTime();
    Path output = Files.createDirectories(root.resolve("target/suite"));
    try (var stale = Files.walk(output)) {
      for (Path path : stale.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> Runner.killDescendants(ProcessHandle.current())));
    Cores cores = Cores.ofThisMachine();
    System.out.printf(
        "Running %d jobs on %d cores. Logs: %s%n", jobs.size(), cores.count(), output);
    var report = new Report(System.out, jobs.size());
    new Runner(cores, output, JOB_LIMIT).run(jobs, report::add);
    return report.finish(Duration.ofNanos(System.nanoTime() - start).toSeconds());
  }
}
