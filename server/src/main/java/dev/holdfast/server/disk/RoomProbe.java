package dev.holdfast.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds out that the disk is full before live writes do. The log overwrites files that it made
 * earlier, so a node would go on owning shards, and counting as a replica, until a crowd arrived.
 * Writing is the only test that also knows of quotas.
 */
public final class RoomProbe implements AutoCloseable {
  private static final int PROBE_BYTES = 4096;
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final List<Thread> threads;
  private volatile boolean closed;

  interface Step {
    void run() throws IOException, InterruptedException;
  }

  /**
   * @param onChecked is told, about once a second, whether the disk is short of room
   */
  public RoomProbe(
      Path file, Headroom headroom, Consumer<Boolean> onChecked, Consumer<Throwable> stopNode) {
    this(() -> writeSoon(file), headroom, onChecked, stopNode);
  }

  /**
   * The checks have a thread of their own, since a write waits longest when the disk fills fast.
   */
  RoomProbe(
      Step write, Headroom headroom, Consumer<Boolean> onChecked, Consumer<Throwable> stopNode) {
    Step check =
        () -> {
          onChecked.accept(headroom.isShort());
          headroom.awaitNextCheck();
        };
    threads = List.of(repeat("room-probe", write, stopNode), repeat("room-check", check, stopNode));
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void writeSoon(Path file) throws IOException, InterruptedException {
    Thread.sleep(PERIOD);
    // A new file each time: ext4 flushes one that is truncated and written again.
    Files.deleteIfExists(file);
    Files.write(file, new byte[PROBE_BYTES]);
  }

  private Thread repeat(String name, Step step, Consumer<Throwable> stopNode) {
    Runnable body =
        () -> {
          try {
            while (!closed) {
              step.run();
            }
          } catch (IOException | InterruptedException failure) {
            if (!closed) {
              stopNode.accept(failure);
            }
          }
        };
    return Thread.ofPlatform().name(name).daemon().start(body);
  }
}
