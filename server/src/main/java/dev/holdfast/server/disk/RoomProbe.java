package dev.holdfast.server.disk;

import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Finds out that the disk is full before live writes do. The log overwrites files that it made
 * earlier, so a node would go on owning shards, and counting as a replica, until a crowd arrived.
 * Writing is the only test that also knows of quotas. Nor would an idle node notice that its disk
 * hangs.
 */
public final class RoomProbe implements AutoCloseable {
  private static final int PROBE_BYTES = 4096;
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private static final int WRITES_PER_SYNC = 5;

  /** Checks are counted and not timed, so a pause of this process is not taken for the disk's. */
  private static final int CHECKS_UNTIL_HUNG = 15;

  private final List<Thread> threads;
  private final AtomicInteger checksSinceSync = new AtomicInteger();
  private volatile boolean closed;

  interface Step {
    void run() throws IOException, InterruptedException;
  }

  /**
   * @param onChecked is told, about once a second, whether the disk is short of room
   * @param onSyncsChecked is told, as often, whether the disk hangs
   */
  public RoomProbe(
      Path file,
      Headroom headroom,
      Consumer<Boolean> onChecked,
      Consumer<Boolean> onSyncsChecked,
      Consumer<Throwable> stopNode) {
    this(
        () -> writeAndSync(file),
        headroom,
        onChecked,
        checks -> onSyncsChecked.accept(checks >= CHECKS_UNTIL_HUNG),
        stopNode);
  }

  /**
   * The checks have a thread of their own, since a write waits longest when the disk fills fast.
   */
  RoomProbe(
      Step write,
      Headroom headroom,
      Consumer<Boolean> onChecked,
      IntConsumer onChecksSinceSync,
      Consumer<Throwable> stopNode) {
    Step check =
        () -> {
          onChecked.accept(headroom.isShort());
          onChecksSinceSync.accept(checksSinceSync.incrementAndGet());
          headroom.awaitNextCheck();
        };
    Step probe =
        () -> {
          write.run();
          checksSinceSync.set(0);
        };
    threads = List.of(repeat("room-probe", probe, stopNode), repeat("room-check", check, stopNode));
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

  private static void writeAndSync(Path file) throws IOException, InterruptedException {
    for (int i = 0; i < WRITES_PER_SYNC; i++) {
      Thread.sleep(PERIOD);
      // A new file each time: ext4 flushes one that is truncated and written again.
      Files.deleteIfExists(file);
      Files.write(file, new byte[PROBE_BYTES]);
    }
    Folders.sync(file);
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
