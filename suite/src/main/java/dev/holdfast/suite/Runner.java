package dev.holdfast.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Starts each job in its turn, as soon as there is room, whether or not others have failed. */
record Runner(Cores cores, Path output, Duration limit) {
  void run(List<Job> jobs, Consumer<Outcome> listener) throws InterruptedException {
    try (var threads = Executors.newCachedThreadPool()) {
      for (Job job : jobs) {
        List<Integer> taken = cores.take(job.cost().cores());
        threads.execute(() -> {
          try {
            listener.accept(outcomeOf(job, taken));
          } finally {
            cores.giveBack(taken);
          }
        });
      }
    }
  }

  /** Kills all that a process has started. SIGTERM would not end a node that a test has paused. */
  static void killDescendants(ProcessHandle parent) {
    parent.descendants().forEach(ProcessHandle::destroyForcibly);
  }

  private Outcome outcomeOf(Job job, List<Integer> taken) {
    long start = System.nanoTime();
    Path log = output.resolve(job.name() + ".log");
    Path table = output.resolve(job.name() + ".tsv");
    Optional<String> problem;
    List<Result> results = List.of();
    try {
      Files.createDirectories(log.getParent());
      var builder = new ProcessBuilder(cores.pin(taken, job.command()));
      builder
          .directory(job.folder().toFile())
          .redirectErrorStream(true)
          .redirectOutput(log.toFile());
      builder.environment().put(TestJvm.RESULTS, table.toString());
      problem = await(builder.start());
      if (Files.exists(table)) {
        List<String> lines = Files.readAllLines(table);
        results = lines.stream().filter(it -> !it.equals(TestJvm.END)).map(Result::parse).toList();
        if (problem.isEmpty() && !lines.contains(TestJvm.END)) {
          problem = Optional.of("exited before its tests had ended");
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      problem = Optional.of("could not be run: " + e);
    }
    long seconds = Duration.ofNanos(System.nanoTime() - start).toSeconds();
    return new Outcome(job.name(), seconds, problem, results, log);
  }

  private Optional<String> await(Process process) throws IOException, InterruptedException {
    process.getOutputStream().close();
    if (!process.waitFor(limit)) {
      killDescendants(process.toHandle());
      process.destroyForcibly().waitFor();
      return Optional.of("was killed after " + limit.toSeconds() + " s");
    }
    int status = process.exitValue();
    return status == 0 ? Optional.empty() : Optional.of("exited with status " + status);
  }
}
