package dev.holdfast.bench.wire;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells Linux which of the benchmark's threads keep time, so that its own chores do not show up as
 * the cluster's waits. Each call is for the calling thread. If the system declines, nothing
 * changes.
 */
public final class Scheduler {
  /** A platform's numbers for the two system calls. */
  private record Calls(long setAttributes, long setAffinity) {}

  private static final @Nullable Calls CALLS =
      Map.of("Linux amd64", new Calls(314, 203), "Linux aarch64", new Calls(274, 122))
          .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

  private static final long THIS_THREAD = 0;
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_AT = 4;
  private static final int FLAGS_AT = 8;
  private static final int NICE_AT = 16;
  private static final int PRIORITY_AT = 20;
  private static final int SLICE_AT = 24;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_FIFO = 1;
  private static final long RESET_ON_FORK = 1;
  private static final int NICE = 5;
  private static final int URGENT = -15;
  private static final long USUAL_SLICE = 0;
  private static final long SHORT_SLICE_NANOS = 200_000;

  private Scheduler() {}

  /**
   * A short time slice gets a core sooner, and nodes ask for the same. A higher priority, where the
   * user may have one, keeps that so when the machine is full.
   */
  public static void cutIn() {
    if (!set(SCHED_OTHER, URGENT, 0, SHORT_SLICE_NANOS)) set(SCHED_OTHER, 0, 0, SHORT_SLICE_NANOS);
  }

  /** For work that real clients would do on machines of their own, or not at all. */
  public static void standBack() {
    set(SCHED_OTHER, NICE, 0, USUAL_SLICE);
  }

  /**
   * Has the thread run on one core, ahead of every ordinary thread. Returns whether the system
   * agreed, which takes the capability CAP_SYS_NICE.
   */
  public static boolean seize(int core) {
    if (CALLS == null) return false;
    try (var arena = Arena.ofConfined()) {
      var mask = arena.allocate(JAVA_LONG, core / Long.SIZE + 1);
      mask.setAtIndex(JAVA_LONG, core / Long.SIZE, 1L << core);
      return call(CALLS.setAffinity(), mask.byteSize(), mask.address())
          && set(SCHED_FIFO, 0, 1, USUAL_SLICE);
    }
  }

  /** Has the thread run ahead even of those that have {@linkplain #seize seized} a core. */
  public static void overrule() {
    set(SCHED_FIFO, 0, 2, USUAL_SLICE);
  }

  private static boolean set(int policy, int nice, int priority, long sliceNanos) {
    if (CALLS == null) return false;
    try (var arena = Arena.ofConfined()) {
      var attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, POLICY_AT, policy);
      attributes.set(JAVA_LONG, FLAGS_AT, policy == SCHED_FIFO ? RESET_ON_FORK : 0);
      attributes.set(JAVA_INT, NICE_AT, nice);
      attributes.set(JAVA_INT, PRIORITY_AT, priority);
      attributes.set(JAVA_LONG, SLICE_AT, sliceNanos);
      return call(CALLS.setAttributes(), attributes.address(), 0);
    }
  }

  @SuppressWarnings("restricted")
  private static boolean call(long number, long second, long third) {
    var linker = Linker.nativeLinker();
    var syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try {
      return (long) syscall.invokeExact(number, THIS_THREAD, second, third) == 0;
    } catch (Throwable unexpected) {
      throw new IllegalStateException(unexpected);
    }
  }
}
