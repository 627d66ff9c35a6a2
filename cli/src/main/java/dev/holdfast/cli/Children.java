package dev.holdfast.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A group of processes that are stopped together. Once it is, none can be added. */
final class Children {
  private static final int LOG_LINES_SHOWN = 8;

  private final List<Child> children = new ArrayList<>();
  private final Consumer<Child> onDeath;
  private volatile boolean stopped;

  record Child(String name, Process process, Path log) {
    String obituary() {
      return "%s (pid %d) has exited with status %d; its log is %s"
          .formatted(name, process.pid(), process.exitValue(), log);
    }

    String lastWords() throws IOException {
      List<String> lines =
          new String(Files.readAllBytes(log), StandardCharsets.UTF_8).lines().toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
    }
  }

  /**
   * @param onDeath hears of each process that exits before the group is stopped
   */
  Children(Consumer<Child> onDeath) {
    this.onDeath = onDeath;
  }

  /** Returns the new process's id. */
  synchronized long start(String name, List<String> command, Path log) throws IOException {
    if (stopped) {
      throw new IOException("stopped before " + name + " could start");
    }
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    var child = new Child(name, process, log);
    children.add(child);
    process
        .onExit()
        .thenRun(() -> {
          if (!stopped) {
            onDeath.accept(child);
          }
        });
    return process.pid();
  }

  /** Asks them all to stop, and kills those that have not within {@code timeout}. */
  synchronized void stop(Duration timeout) {
    stopped = true;
    children.forEach(child -> child.process().destroy());
    long deadline = System.nanoTime() + timeout.toNanos();
    try {
      for (Child child : children) {
        if (!child.process().waitFor(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          child.process().destroyForcibly().waitFor(timeout);
        }
      }
    } catch (InterruptedException _) {
      children.forEach(child -> child.process().destroyForcibly());
      Thread.currentThread().interrupt();
    }
  }
}
