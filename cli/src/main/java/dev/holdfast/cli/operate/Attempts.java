package dev.holdfast.cli.operate;

import dev.holdfast.server.admin.Roll;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;

/**
 * Reads a cluster whose nodes may fail meanwhile. Parts of two attempts would not be of one moment,
 * so each starts from nothing.
 */
record Attempts(AdminPort admin, Report report, Duration pause) {
  static final Duration PAUSE = Duration.ofSeconds(2);
  private static final int ATTEMPTS = 8;

  /** One reading of the nodes that are up. */
  interface Attempt<R> {
    R read(Roll nodes) throws IOException, InterruptedException;
  }

  /** {@code outcome} says what it means if all attempts fail. */
  <R> R insist(Roll first, String outcome, Attempt<R> reading)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        Roll nodes = attempt == 1 ? first : admin.nodesUp();
        nodes.requireCluster(first.cluster());
        return reading.read(nodes);
      } catch (FileSystemException local) {
        throw local;
      } catch (IOException failure) {
        if (attempt == ATTEMPTS) {
          throw new IOException(
              "gave up after %d attempts, and %s. %s"
                  .formatted(ATTEMPTS, outcome, failure.getMessage()),
              failure);
        }
        report.progress("Starting over. " + failure.getMessage());
        Thread.sleep(pause);
      }
    }
  }
}
