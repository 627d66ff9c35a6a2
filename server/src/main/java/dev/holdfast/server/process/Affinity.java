package dev.holdfast.server.process;

import java.util.BitSet;
import java.util.concurrent.locks.LockSupport;

/**
 * Decides which cores the process's threads may use, on Linux, within those that it was started on.
 * No thread is pinned to one core, since any core may turn slow.
 *
 * <p>Bulk work keeps to the last three eighths of a large host's cores, which leaves the others to
 * the threads that carry requests. All threads keep off the cores that are {@linkplain #avoid
 * avoided}.
 */
final class Affinity {
  /** Enough for a node's feeds, which have the most threads. */
  private static final int BULK_CORES_MIN = 4;

  private static final int FIRST_THREAD_ID = (int) ProcessHandle.current().pid();
  private static final long SHORTEST_SLEEP_NANOS = 1_000;

  private static volatile BitSet avoided = new BitSet();

  private Affinity() {}

  /** The process's cores are those of its first thread, which only waits and is never changed. */
  static BitSet allowedCores() {
    return Kernel.coresOf(FIRST_THREAD_ID);
  }

  /** Returns the last three eighths of the cores, or all where there are too few to part. */
  static BitSet bulkCoresOf(BitSet allowed) {
    int cores = allowed.cardinality();
    int kept = cores < 2 * BULK_CORES_MIN ? cores : Math.max(BULK_CORES_MIN, cores * 3 / 8);
    var bulk = new BitSet();
    allowed.stream().skip(cores - kept).forEach(bulk::set);
    return bulk;
  }

  static synchronized void keepToBulkCores(int threadId) {
    confine(threadId, bulkCoresOf(allowedCores()));
  }

  /**
   * Takes every thread off these cores, and gives back those that were avoided before. That
   * includes the collector's threads, for which the others may have to wait. A new thread inherits
   * the cores of the one that starts it.
   */
  static synchronized void avoid(BitSet cores) {
    avoided = cores;
    BitSet allowed = allowedCores();
    BitSet bulk = bulkCoresOf(allowed);
    for (int threadId : Kernel.threadIds()) {
      if (threadId != FIRST_THREAD_ID) {
        boolean isBulk = without(Kernel.coresOf(threadId), bulk).isEmpty();
        confine(threadId, isBulk ? bulk : allowed);
      }
    }
  }

  /**
   * Moves the calling thread to another of its cores, if it has another. It may come back later.
   */
  static void leaveCore() {
    int core = Kernel.currentCore();
    BitSet cores = Kernel.coresOf(Kernel.THIS_THREAD);
    if (core < 0 || cores.cardinality() < 2) {
      return;
    }
    var others = (BitSet) cores.clone();
    others.clear(core);
    Kernel.setCores(Kernel.THIS_THREAD, others);
    // That took it to any core, busy or not. Linux looks for an idle one only when a thread wakes.
    LockSupport.parkNanos(SHORTEST_SLEEP_NANOS);
    confine(Kernel.THIS_THREAD, cores);
  }

  private static void confine(int threadId, BitSet cores) {
    BitSet usable = without(cores, avoided);
    Kernel.setCores(threadId, usable.isEmpty() ? cores : usable);
  }

  private static BitSet without(BitSet cores, BitSet others) {
    var rest = (BitSet) cores.clone();
    rest.andNot(others);
    return rest;
  }
}
