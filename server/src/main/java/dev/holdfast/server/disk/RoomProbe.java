package dev.holdfast.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Finds out that the disk is full before live writes do. The log overwrites files that it made
 * earlier, so a node would go on owning shards, and counting as a replica, until a crowd arrived.
 * Writing is the only test that also knows of quotas.
 */
public final class RoomProbe implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int PROBE_BYTES = 4096;

  private final Thread thread;
  private volatile boolean closed;

  /**
   * @param eachSecond runs on the probe's thread, so it may wait for the disk
   */
  public RoomProbe(Path file, Runnable eachSecond, Consumer<Throwable> stopNode) {
    thread =
        Thread.ofPlatform()
            .name("room-probe")
            .daemon()
            .start(() -> probe(file, eachSecond, stopNode));
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void probe(Path file, Runnable eachSecond, Consumer<Throwable> stopNode) {
    try {
      while (true) {
        eachSecond.run();
        Thread.sleep(PERIOD);
        // A new file each time: ext4 flushes one that is truncated and written again.
        Files.deleteIfExists(file);
        Files.write(file, new byte[PROBE_BYTES]);
      }
    } catch (IOException | InterruptedException failure) {
      if (!closed) {
        stopNode.accept(failure);
      }
    }
  }
}
