package dev.holdfast.bench.watch;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.Map;

/**
 * Lets any thread that wakes have the core of one that reads for watchers, on Linux. Real browsers
 * hold up neither the nodes nor the buyers. It can only add to the watchers' own lag.
 */
final class Backseat {
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int NICE_OFFSET = 16;
  private static final int SLICE_OFFSET = 24;
  private static final int NICE = 5;

  /** A thread that wakes takes the core at once only from one whose time slice is longer. */
  private static final long SLICE_NANOS = 10_000_000;

  private Backseat() {}

  /** For the calling thread. If the system declines, nothing changes. */
  @SuppressWarnings("restricted")
  static void take() {
    Long call = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (call == null || !System.getProperty("os.name").equals("Linux")) return;
    var linker = Linker.nativeLinker();
    try (var arena = Arena.ofConfined()) {
      var attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICE_OFFSET, NICE);
      attributes.set(JAVA_LONG, SLICE_OFFSET, SLICE_NANOS);
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
              Linker.Option.firstVariadicArg(1))
          .invokeExact(call.longValue(), 0L, attributes, 0L);
    } catch (Throwable unexpected) {
      throw new IllegalStateException(unexpected);
    }
  }
}
