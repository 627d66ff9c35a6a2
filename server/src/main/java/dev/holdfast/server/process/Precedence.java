package dev.holdfast.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Decides which threads get a core first, on Linux, where the JVM ignores {@link
 * Thread#setPriority}. Elsewhere it does nothing.
 *
 * <p>Making the others nice is not enough. A thread that wakes is often put on a busy core though
 * others are idle, and waits there until a nicer one's time slice ends. So those that carry
 * requests ask for short slices, which lets them cut in, and bulk work keeps to some of a large
 * host's cores ({@link Affinity}).
 */
public final class Precedence {
  /** Stands for the id of a thread, where there is none to be had. */
  public static final int UNKNOWN = -1;

  private static final Path THREAD_SELF = Path.of("/proc/thread-self");

  private static final long SHORT_SLICE_NANOS = 200_000;

  /** About a twentieth of a normal share. Any less, and safepoints would wait for the thread. */
  private static final int RUNAWAY = 13;

  /** About a third of a normal share. */
  private static final int BULK = 5;

  private Precedence() {}

  public static int currentThreadId() {
    try {
      return Kernel.idOf(Files.readSymbolicLink(THREAD_SELF));
    } catch (IOException | UnsupportedOperationException notLinux) {
      return UNKNOWN;
    }
  }

  /** For the calling thread, for which clients wait, and which works in short bursts. */
  public static void carryRequests() {
    Kernel.setSlice(Kernel.THIS_THREAD, SHORT_SLICE_NANOS);
  }

  /** For a thread that is stuck in a handler. */
  public static void demote(int threadId) {
    if (threadId != UNKNOWN) {
      Kernel.setNice(threadId, RUNAWAY);
    }
  }

  /** For the calling thread, and those that it starts, which keep no client waiting. */
  public static void yieldToRequests() {
    Kernel.setNice(Kernel.THIS_THREAD, BULK);
    Kernel.setSlice(Kernel.THIS_THREAD, Kernel.USUAL_SLICE);
  }

  /** For the calling thread, whose work is heavy, never ends, and keeps no client waiting. */
  public static void workInBulk() {
    retire(Kernel.THIS_THREAD);
  }

  /**
   * For the calling thread, whose work is heavy and must keep up with the requests, or they will be
   * refused. It shares the cores of bulk work, but is not nice, and so outweighs the feeds there.
   */
  public static void keepUpInBulk() {
    Kernel.setSlice(Kernel.THIS_THREAD, Kernel.USUAL_SLICE);
    Affinity.keepToBulkCores(Kernel.THIS_THREAD);
  }

  /** As {@link #workInBulk}, for RocksDB's own workers, which can be found only by their names. */
  public static void retireRocksThreads() {
    for (int threadId : Kernel.threadIds()) {
      if (Kernel.nameOf(threadId).startsWith("rocksdb:")) {
        retire(threadId);
      }
    }
  }

  private static void retire(int threadId) {
    Kernel.setNice(threadId, BULK);
    Kernel.setSlice(threadId, Kernel.USUAL_SLICE);
    Affinity.keepToBulkCores(threadId);
  }
}
