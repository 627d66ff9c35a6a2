package dev.holdfast.bench.watch;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/**
 * Lowers the priority of a thread that reads for watchers, on Linux. Real browsers take no CPU from
 * the nodes or the buyers. It can only add to the watchers' own lag.
 */
final class Backseat {
  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;
  private static final int NICE = 5;

  private Backseat() {}

  /** For the calling thread. If the system declines, nothing changes. */
  @SuppressWarnings("restricted")
  static void take() {
    if (!System.getProperty("os.name").equals("Linux")) return;
    var linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT))
          .invokeExact(PRIO_PROCESS, THIS_THREAD, NICE);
    } catch (Throwable unexpected) {
      throw new IllegalStateException(unexpected);
    }
  }
}
