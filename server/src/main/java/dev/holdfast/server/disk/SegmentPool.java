package dev.holdfast.server.disk;

import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands segment files to the log and takes them back. A sync is fastest in a file whose blocks are
 * all written already, so a thread of its own makes spare files ahead of need, and only until the
 * log has enough to go round.
 */
final class SegmentPool implements AutoCloseable {
  /** A log that has written little gets few spares: an idle node has two files in all. */
  static final int SPARES_WANTED_MAX = 8;

  /** Enough for what a checkpoint frees, so that steady writing neither makes nor deletes files. */
  static final int SPARES_KEPT_MAX = 96;

  private final Path folder;
  private final Thread keeper;
  private final List<Segment> earlierRun = new ArrayList<>();
  private final Deque<Path> inUse = new ArrayDeque<>();
  private final Deque<Path> spares = new ArrayDeque<>();
  private final Deque<Path> unwanted = new ArrayDeque<>();
  private long firstIndexInUse;
  private int filesWanted;
  private boolean closed;

  /**
   * Reuses the {@code found} files. Should this run die before its first checkpoint, the next must
   * find what it found, so those that are {@code needed} or show damage wait for the first release.
   */
  SegmentPool(
      Path folder, List<Segment> found, List<Segment> needed, Consumer<Throwable> stopNode) {
    this.folder = folder;
    for (Segment segment : found) {
      if (needed.contains(segment) || !segment.sound()) {
        earlierRun.add(segment);
      } else {
        recycle(segment.file());
      }
    }
    keeper = Thread.ofPlatform().name("log-segments").daemon().start(() -> keep(stopNode));
  }

  /** The file for the log's next segment. It waits only if the log has outrun the spares. */
  synchronized Path take() throws IOException {
    while (spares.isEmpty()) {
      if (closed) {
        throw new IOException("no more segments can be made in " + folder);
      }
      awaitChange();
    }
    inUse.add(spares.remove());
    notifyAll();
    return inUse.getLast();
  }

  /** Takes back earlier runs' files, and this run's before the segment numbered {@code index}. */
  synchronized void releaseBefore(long index) {
    for (Segment segment : earlierRun) {
      if (segment.sound()) {
        recycle(segment.file());
      } else {
        unwanted.add(segment.file());
      }
    }
    earlierRun.clear();
    for (; firstIndexInUse < index && inUse.size() > 1; firstIndexInUse++) {
      recycle(inUse.remove());
    }
    notifyAll();
  }

  /** Makes all the files that steady writing goes round, so that a rush need make none. */
  synchronized void stockUp() {
    filesWanted = SPARES_KEPT_MAX;
    notifyAll();
  }

  synchronized long diskBytes() {
    int files = earlierRun.size() + inUse.size() + spares.size() + unwanted.size();
    return (long) files * Segment.FILE_BYTES;
  }

  @Override
  public void close() throws IOException {
    stopKeeping();
    try {
      keeper.join();
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private void recycle(Path file) {
    (spares.size() < SPARES_KEPT_MAX ? spares : unwanted).add(file);
  }

  private void keep(Consumer<Throwable> stopNode) {
    try {
      while (awaitChore()) {
        Path doomed = nextUnwanted();
        if (doomed != null) {
          Files.deleteIfExists(doomed);
        } else {
          String name = UUID.randomUUID() + Segment.SUFFIX;
          // One name for all drafts, or each kill would leave one behind.
          Path draft = folder.resolve("draft");
          addSpare(Folders.publish(draft, folder, name, ByteBuffer.allocate(Segment.FILE_BYTES)));
        }
      }
    } catch (Throwable failure) {
      stopNode.accept(failure);
    } finally {
      stopKeeping();
    }
  }

  private synchronized boolean awaitChore() throws IOException {
    while (!closed && unwanted.isEmpty() && spares.size() >= sparesWanted()) {
      awaitChange();
    }
    return !closed;
  }

  private int sparesWanted() {
    int forItsPace = Math.clamp(firstIndexInUse + inUse.size(), 1, SPARES_WANTED_MAX);
    return Math.max(forItsPace, filesWanted - inUse.size());
  }

  private synchronized @Nullable Path nextUnwanted() {
    return unwanted.poll();
  }

  private synchronized void addSpare(Path file) {
    spares.add(file);
    notifyAll();
  }

  private synchronized void stopKeeping() {
    closed = true;
    notifyAll();
  }

  @SuppressWarnings("WaitNotInLoop") // Its callers loop.
  private void awaitChange() throws IOException {
    try {
      wait();
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private static IOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException();
  }
}
