package dev.holdfast.faults.cluster;

import dev.holdfast.faults.Time;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * How each process of a cluster exited. Only a parent can learn that, so the launcher writes it to
 * its log for the first runs, and this adds the later ones there in the same words.
 */
record Obituaries(Path log) {
  private static final String WORDS = "%s (pid %d) has exited with status ";

  /** A parent hears of an exit a moment after the process has gone. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A process that a signal has ended has this status, plus the signal's number. */
  private static final int SIGNALLED = 128;

  void follow(String name, Process process) {
    process.onExit().thenRun(() -> write(name, process));
  }

  Optional<Integer> statusOf(String name, long pid) {
    Time.await(PATIENCE, () -> find(name, pid).isPresent());
    return find(name, pid);
  }

  static String explain(int status) {
    return "status "
        + status
        + (status > SIGNALLED ? " (signal " + (status - SIGNALLED) + ")" : "");
  }

  private Optional<Integer> find(String name, long pid) {
    return Pattern.compile(Pattern.quote(WORDS.formatted(name, pid)) + "([0-9]+)")
        .matcher(Cluster.readIfThere(log))
        .results()
        .map(match -> Integer.valueOf(match.group(1)))
        .reduce((_, later) -> later);
  }

  private void write(String name, Process ended) {
    String line = WORDS.formatted(name, ended.pid()) + ended.exitValue() + " at " + Instant.now();
    try {
      Files.writeString(log, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
