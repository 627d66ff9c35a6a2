package dev.holdfast.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Finds out that the disk is full before live writes do. The log overwrites files that it made
 * earlier, so a node would go on owning shards, and counting as a replica, until a crowd arrived.
 * Writing is the only test that also knows of quotas.
 */
public final class RoomProbe implements AutoCloseable {
  private static final int PROBE_BYTES = 4096;

  private final Thread thread;
  private volatile boolean closed;

  /**
   * @param onChecked is told, about once a second, whether the disk is short of room
   */
  public RoomProbe(
      Path file, Headroom headroom, Consumer<Boolean> onChecked, Consumer<Throwable> stopNode) {
    thread =
        Thread.ofPlatform()
            .name("room-probe")
            .daemon()
            .start(() -> probe(file, headroom, onChecked, stopNode));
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

  private void probe(
      Path file, Headroom headroom, Consumer<Boolean> onChecked, Consumer<Throwable> stopNode) {
    try {
      while (true) {
        onChecked.accept(headroom.isShort());
        headroom.awaitNextCheck();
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
