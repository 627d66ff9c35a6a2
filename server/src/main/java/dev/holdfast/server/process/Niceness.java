package dev.holdfast.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes threads give way to those that carry requests, on Linux, where the JVM ignores {@link
 * Thread#setPriority}. Elsewhere it does nothing.
 */
public final class Niceness {
  private static final Logger log = LoggerFactory.getLogger(Niceness.class);
  private static final Path THREAD_SELF = Path.of("/proc/thread-self");
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final int UNKNOWN = 0;
  private static final int PRIO_PROCESS = 0;

  /** About a twentieth of a normal share. Any less, and safepoints would wait for the thread. */
  private static final int RUNAWAY = 13;

  /** About a third of a normal share. */
  private static final int BULK = 5;

  private Niceness() {}

  public static int currentThreadId() {
    try {
      return idOf(Files.readSymbolicLink(THREAD_SELF));
    } catch (IOException | UnsupportedOperationException notLinux) {
      return UNKNOWN;
    }
  }

  /** For a thread that is stuck in a handler. */
  public static void demote(int threadId) {
    lower(threadId, RUNAWAY);
  }

  /** For the calling thread, whose work is heavy and keeps no client waiting for an answer. */
  public static void yieldToRequests() {
    lower(currentThreadId(), BULK);
  }

  /** For RocksDB's own workers, which can be found only by their names. */
  public static void yieldRocksThreads() {
    try (var threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        if (nameOf(thread).startsWith("rocksdb:")) {
          lower(idOf(thread), BULK);
        }
      }
    } catch (IOException notLinux) {
      log.debug("Cannot list this process's threads", notLinux);
    }
  }

  private static int idOf(Path thread) {
    return Integer.parseInt(thread.getFileName().toString());
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException ended) {
      return "";
    }
  }

  @SuppressWarnings("restricted")
  private static void lower(int threadId, int nice) {
    if (threadId == UNKNOWN) {
      return;
    }
    try {
      Linker linker = Linker.nativeLinker();
      MethodHandle setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      int result = (int) setPriority.invokeExact(PRIO_PROCESS, threadId, nice);
      log.debug("setpriority for thread {} returned {}", threadId, result);
    } catch (Throwable failure) {
      log.warn("Cannot lower the priority of a thread", failure);
    }
  }
}
