package dev.holdfast.bench.wire;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.Map;

/**
 * Tells Linux which of the benchmark's threads keep time, so that its own chores do not show up as
 * the cluster's waits. Each call is for the calling thread. If the system declines, nothing
 * changes.
 */
public final class Scheduler {
  private static final Map<String, Long> SCHED_SETATTR =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);
  private static final long THIS_THREAD = 0;
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int NICE_AT = 16;
  private static final int SLICE_AT = 24;

  private static final int NICE = 5;
  private static final long USUAL_SLICE = 0;
  private static final long SHORT_SLICE_NANOS = 200_000;

  private Scheduler() {}

  /** A short time slice gets a core sooner, and no more of it. Nodes ask for the same. */
  public static void cutIn() {
    set(0, SHORT_SLICE_NANOS);
  }

  /** For work that real clients would do on machines of their own, or not at all. */
  public static void standBack() {
    set(NICE, USUAL_SLICE);
  }

  @SuppressWarnings("restricted")
  private static void set(int nice, long sliceNanos) {
    Long call =
        SCHED_SETATTR.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (call == null) return;
    var linker = Linker.nativeLinker();
    try (var arena = Arena.ofConfined()) {
      var attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICE_AT, nice);
      attributes.set(JAVA_LONG, SLICE_AT, sliceNanos);
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_INT),
              Linker.Option.firstVariadicArg(1))
          .invokeExact(call.longValue(), THIS_THREAD, attributes, 0);
    } catch (Throwable unexpected) {
      throw new IllegalStateException(unexpected);
    }
  }
}
