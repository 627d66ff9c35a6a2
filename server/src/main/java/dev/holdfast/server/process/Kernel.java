package dev.holdfast.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What Linux can be asked about threads and descriptors, and Java cannot say. Only speed depends on
 * any of it: where the system is another, or declines, nothing changes.
 */
public final class Kernel {
  static final int THIS_THREAD = 0;
  static final long USUAL_SLICE = 0;

  private static final Logger log = LoggerFactory.getLogger(Kernel.class);
  private static final String SYSTEM =
      System.getProperty("os.name") + " " + System.getProperty("os.arch");
  private static final @Nullable MethodHandle SYSCALL = linkSyscall();
  private static final long FAILED = -1;
  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final int CLOSE_RANGE_UNSHARE = 2;
  private static final int EARLY_DESCRIPTORS = 16;
  private static final int POLLRDHUP = 0x2000;
  private static final int POLL_BYTES = 8;
  private static final int POLL_EVENTS_AT = 4;
  private static final long POLL_RETRY_NANOS = 100_000_000;
  private static final int PRIO_PROCESS = 0;
  private static final int MASK_WORDS = 16;
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int SLICE_AT = 24;
  private static final int RUSAGE_THREAD = 1;
  private static final int USAGE_WORDS = 18;
  private static final int VOLUNTARY_SWITCHES_WORD = 16;
  private static final Path THREADS = Path.of("/proc/self/task");

  /** By number, since most C libraries have no function for some of them. */
  private enum Call {
    CLOSE(3, 57),
    CLOSE_RANGE(436, 436),
    PPOLL(271, 73),
    FCNTL(72, 25),
    GETRUSAGE(98, 165),
    GETCPU(309, 168),
    SETPRIORITY(141, 140),
    SCHED_SETAFFINITY(203, 122),
    SCHED_GETAFFINITY(204, 123),
    SCHED_SETATTR(314, 274),
    SCHED_GETATTR(315, 275);

    private final long number;

    Call(int onIntel, int onArm) {
      number = SYSTEM.endsWith("amd64") ? onIntel : onArm;
    }
  }

  private Kernel() {}

  /** Returns a second descriptor, the lowest that is free from {@code least} on, or -1. */
  public static int duplicate(int descriptor, int least) {
    return (int) call(Call.FCNTL, descriptor, F_DUPFD_CLOEXEC, least);
  }

  public static void close(int descriptor) {
    call(Call.CLOSE, descriptor, 0, 0);
  }

  /**
   * Gives the calling thread a table of descriptors of its own, and returns whether it could, which
   * takes Linux 5.9. The table has this descriptor, the standard streams, and the file from which
   * the JDK's classes are loaded. So the thread must do no other I/O, and load no class from a jar.
   */
  public static boolean keepOnlyOwnCopyOf(int descriptor) {
    OptionalInt image = descriptorOfJdkImage();
    return image.isPresent()
        && call(Call.CLOSE_RANGE, descriptor + 1, Integer.MAX_VALUE, CLOSE_RANGE_UNSHARE) != FAILED
        && call(Call.CLOSE_RANGE, image.getAsInt() + 1, descriptor - 1, 0) != FAILED;
  }

  /** Blocks until the other end of a socket has closed it, or is found to be gone. */
  public static void awaitHangUp(int descriptor) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment poll = arena.allocate(POLL_BYTES, Integer.BYTES);
      poll.set(JAVA_INT, 0, descriptor);
      poll.set(JAVA_SHORT, POLL_EVENTS_AT, (short) POLLRDHUP);
      while (call(Call.PPOLL, poll.address(), 1, 0) == FAILED) {
        LockSupport.parkNanos(POLL_RETRY_NANOS); // A signal came.
      }
    }
  }

  /** Returns how often the calling thread has gone to sleep, or -1. */
  public static long sleeps() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(JAVA_LONG, USAGE_WORDS);
      return call(Call.GETRUSAGE, RUSAGE_THREAD, usage.address(), 0) == FAILED
          ? FAILED
          : usage.getAtIndex(JAVA_LONG, VOLUNTARY_SWITCHES_WORD);
    }
  }

  /** Returns the core on which the calling thread is running, or -1. */
  static int currentCore() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment core = arena.allocateFrom(JAVA_INT, -1);
      call(Call.GETCPU, core.address(), 0, 0);
      return core.get(JAVA_INT, 0);
    }
  }

  /** Returns all of the process's threads, including those that Java does not know of. */
  static List<Integer> threadIds() {
    try (var threads = Files.list(THREADS)) {
      return threads.map(Kernel::idOf).toList();
    } catch (IOException | UncheckedIOException notLinux) {
      log.debug("Cannot list this process's threads", notLinux);
      return List.of();
    }
  }

  /** Returns the id of the thread that a folder in {@code /proc} describes. */
  static int idOf(Path thread) {
    return Integer.parseInt(thread.getFileName().toString());
  }

  static String nameOf(int threadId) {
    try {
      return Files.readString(THREADS.resolve(threadId + "/comm"));
    } catch (IOException ended) {
      return "";
    }
  }

  static void setNice(int threadId, int nice) {
    call(Call.SETPRIORITY, PRIO_PROCESS, threadId, nice);
  }

  /** Linux heeds it since 6.12. */
  static void setSlice(int threadId, long nanos) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (call(Call.SCHED_GETATTR, threadId, attributes.address(), ATTRIBUTES_BYTES) != FAILED) {
        attributes.set(JAVA_LONG, SLICE_AT, nanos);
        call(Call.SCHED_SETATTR, threadId, attributes.address(), 0);
      }
    }
  }

  /** Returns the cores on which a thread may run, or none if that is not known. */
  static BitSet coresOf(int threadId) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
      call(Call.SCHED_GETAFFINITY, threadId, mask.byteSize(), mask.address());
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  static void setCores(int threadId, BitSet cores) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cores.toLongArray(), MASK_WORDS));
      call(Call.SCHED_SETAFFINITY, threadId, mask.byteSize(), mask.address());
    }
  }

  /** It is the first file that the JVM keeps open, so all lower descriptors were inherited. */
  private static OptionalInt descriptorOfJdkImage() {
    Path image = Path.of(System.getProperty("java.home"), "lib", "modules");
    return IntStream.range(0, EARLY_DESCRIPTORS).filter(it -> isOpenAs(image, it)).findFirst();
  }

  private static boolean isOpenAs(Path file, int descriptor) {
    try {
      return Files.isSameFile(file, Path.of("/proc/self/fd/" + descriptor));
    } catch (IOException closed) {
      return false;
    }
  }

  private static long call(Call call, long first, long second, long third) {
    if (SYSCALL == null) {
      return FAILED;
    }
    try {
      long result = (long) SYSCALL.invokeExact(call.number, first, second, third, 0L);
      log.trace("{} returned {}", call, result);
      return result;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle linkSyscall() {
    if (!SYSTEM.equals("Linux amd64") && !SYSTEM.equals("Linux aarch64")) {
      return null;
    }
    try {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow("syscall"),
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
    } catch (RuntimeException failure) {
      log.warn("Cannot call the kernel, so threads get no precedence", failure);
      return null;
    }
  }
}
