package dev.holdfast.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps threads that work in long bursts on the last few of a large host's cores, on Linux. Being
 * {@linkplain Niceness nice} is not enough: a thread that wakes is often put on the core where it
 * last ran, and then waits there for the rest of a nicer one's time slice, while other cores idle.
 */
public final class Corner {
  private static final Logger log = LoggerFactory.getLogger(Corner.class);
  private static final int THIS_THREAD = 0;
  private static final int MASK_WORDS = 16;

  /** A smaller host has no cores to set aside. */
  private static final int CORES_MIN = 8;

  private static final double SHARE = 3 / 8.0;

  private Corner() {}

  /** Moves the calling thread there. It is one of {@code threads}, each of which gets a core. */
  public static void retire(int threads) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment allowed = arena.allocate(JAVA_LONG, MASK_WORDS);
      if (call("sched_getaffinity", allowed) == 0) {
        BitSet corner = of(BitSet.valueOf(allowed.toArray(JAVA_LONG)), threads);
        long[] words = Arrays.copyOf(corner.toLongArray(), MASK_WORDS);
        int result = call("sched_setaffinity", arena.allocateFrom(JAVA_LONG, words));
        log.debug("sched_setaffinity to {} returned {}", corner, result);
      }
    } catch (Throwable failure) {
      log.warn("Cannot choose a thread's cores", failure);
    }
  }

  /** Returns the corner of the cores that a process may use. */
  static BitSet of(BitSet allowed, int threads) {
    int cores = allowed.cardinality();
    int kept = cores < CORES_MIN ? cores : Math.max(threads, (int) (cores * SHARE));
    var corner = new BitSet();
    allowed.stream().skip(Math.max(0, cores - kept)).forEach(corner::set);
    return corner;
  }

  @SuppressWarnings("restricted")
  private static int call(String function, MemorySegment mask) throws Throwable {
    Linker linker = Linker.nativeLinker();
    return (int)
        linker
            .downcallHandle(
                linker.defaultLookup().findOrThrow(function),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS))
            .invokeExact(THIS_THREAD, mask.byteSize(), mask);
  }
}
