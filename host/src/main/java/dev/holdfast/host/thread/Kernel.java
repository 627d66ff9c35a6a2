package dev.holdfast.host.thread;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What Linux can be asked about threads, memory and descriptors, and Java cannot say. Only speed
 * depends on any of it: where the system is another, or declines, nothing changes.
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
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int MADV_COLLAPSE = 25;
  private static final int PRIO_PROCESS = 0;
  private static final int MASK_WORDS = 16;
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int SLICE_AT = 24;

  /** By number, since most C libraries have no function for the last two. */
  private enum Call {
    FCNTL(72, 25),
    MADVISE(28, 233),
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

  /** Returns whether that memory is now in huge pages. */
  public static boolean collapse(long address, long bytes) {
    return call(Call.MADVISE, address, bytes, MADV_COLLAPSE) != FAILED;
  }

  /** Maps that memory now, so that its first use meets no page fault. Linux does it since 5.14. */
  public static void populate(long address, long bytes) {
    call(Call.MADVISE, address, bytes, MADV_POPULATE_WRITE);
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

  private static long call(Call call, long first, long second, long third) {
    if (SYSCALL == null) {
      return FAILED;
    }
    try {
      long result = (long) SYSCALL.invokeExact(call.number, first, second, third, 0);
      log.debug("{} returned {}", call, result);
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
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT),
          Linker.Option.firstVariadicArg(1));
    } catch (RuntimeException failure) {
      log.warn("Cannot call the kernel, so threads get no precedence", failure);
      return null;
    }
  }
}
