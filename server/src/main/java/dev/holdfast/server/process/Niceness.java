package dev.holdfast.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes threads give way to those that carry requests, on Linux, where the JVM ignores {@link
 * Thread#setPriority}. Elsewhere it does nothing.
 *
 * <p>Being nice only lowers a thread's share. One that wakes on its core may still wait for
 * milliseconds, unless its own time slice is the shorter. So these threads also ask for a long
 * slice, which Linux heeds from 6.12 on.
 */
public final class Niceness {
  private static final Logger log = LoggerFactory.getLogger(Niceness.class);
  private static final Path THREAD_SELF = Path.of("/proc/thread-self");
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final int UNKNOWN = 0;

  /** About a twentieth of a normal share. Any less, and safepoints would wait for the thread. */
  private static final int RUNAWAY = 13;

  /** About a third of a normal share. */
  private static final int BULK = 5;

  private static final long LONG_SLICE_NANOS = 10_000_000;

  // Most C libraries have no function for sched_setattr. sched_getattr has the next number.
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int NICE_OFFSET = 16;
  private static final int SLICE_OFFSET = 24;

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

  private static void lower(int threadId, int nice) {
    Long set = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (threadId == UNKNOWN || set == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MethodHandle syscall = findSyscall();
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      long thread = threadId;
      long result =
          (long) syscall.invokeExact(set + 1, thread, attributes, (long) ATTRIBUTES_BYTES, 0L);
      if (result == 0) {
        attributes.set(
            JAVA_INT, NICE_OFFSET, Math.max(nice, attributes.get(JAVA_INT, NICE_OFFSET)));
        attributes.set(JAVA_LONG, SLICE_OFFSET, LONG_SLICE_NANOS);
        result = (long) syscall.invokeExact(set.longValue(), thread, attributes, 0L, 0L);
      }
      log.debug("Lowering the priority of thread {} returned {}", threadId, result);
    } catch (Throwable failure) {
      log.warn("Cannot lower the priority of a thread", failure);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
