package dev.holdfast.host.thread;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Decides which threads get a core first, on Linux, where the JVM ignores {@link
 * Thread#setPriority}. Elsewhere it does nothing.
 *
 * <p>Making the others nice is not enough. A thread that wakes is often put on a busy core though
 * others are idle, and waits there until a nicer one's time slice ends. So those that carry
 * requests ask for short slices, which lets them cut in, and keep off the cores that {@link
 * Interrupts} fill. Bulk work keeps to a corner of a large host, and has it to itself on a very
 * large one.
 */
public final class Precedence {
  /** Stands for the id of a thread, where there is none to be had. */
  public static final int UNKNOWN = -1;

  private static final Path THREAD_SELF = Path.of("/proc/thread-self");

  private static final String COMPILERS = "C[12] Compiler.*";

  private static final long SHORT_SLICE_NANOS = 200_000;

  /** About a twentieth of a normal share. Any less, and safepoints would wait for the thread. */
  private static final int RUNAWAY = 13;

  /** About a third of a normal share. */
  private static final int BULK = 5;

  /** Enough for a node's feeds, which have the most threads. */
  private static final int CORNER_CORES_MIN = 4;

  /** Requests leave the corner to bulk work where that leaves them a core for each thread. */
  private static final int ROOMY_CORES = 16;

  /** Set on a thread that has yielded to requests, and on all that descend from it. */
  private static final ThreadLocal<Boolean> YIELDS = new InheritableThreadLocal<>();

  private static final BitSet INTERRUPTED = Interrupts.busiestCores();

  private Precedence() {}

  public static int currentThreadId() {
    try {
      return Threads.idOf(Files.readSymbolicLink(THREAD_SELF));
    } catch (IOException | UnsupportedOperationException notLinux) {
      return UNKNOWN;
    }
  }

  /** For the calling thread, for which clients wait, and which works in short bursts. */
  public static void carryRequests() {
    if (YIELDS.get() == null) { // A rehearsal's loops must not cut in on the real node's.
      Kernel.setSlice(Kernel.THIS_THREAD, SHORT_SLICE_NANOS);
      Kernel.setCores(Kernel.THIS_THREAD, quietOf(allowedCores(), INTERRUPTED));
    }
  }

  /** For a thread that is stuck in a handler. */
  public static void demote(int threadId) {
    if (threadId != UNKNOWN) {
      Kernel.setNice(threadId, RUNAWAY);
    }
  }

  /** For the calling thread, and those that it starts, which keep no client waiting. */
  public static void yieldToRequests() {
    YIELDS.set(true);
    Kernel.setNice(Kernel.THIS_THREAD, BULK);
    Kernel.setSlice(Kernel.THIS_THREAD, Kernel.USUAL_SLICE);
  }

  /** For the calling thread, whose work is heavy but is due at a time, so it may not be nice. */
  public static void keepToCorner() {
    corner(Kernel.THIS_THREAD);
  }

  /** For the calling thread, whose work is heavy, never ends, and keeps no client waiting. */
  public static void workInBulk() {
    retire(Kernel.THIS_THREAD);
  }

  /**
   * Confines the calling thread, those that it starts and the compilers to the corner, if requests
   * keep out of that. Warming up then takes no core from the nodes that serve on the same machine.
   */
  public static void warmUpApart() {
    if (isRoomy(allowedCores())) {
      corner(Kernel.THIS_THREAD);
      forThreadsNamed(COMPILERS, Precedence::corner);
    }
  }

  /** Has RocksDB's own workers work in bulk. They can be found only by their names. */
  public static void retireRocksThreads() {
    forThreadsNamed("rocksdb:.*", Precedence::retire);
  }

  /**
   * Makes the JIT's threads nice, and so those that they start. When traffic changes, several of
   * them run at once, just while the threads that wait for their code have least time to spare.
   */
  public static void demoteCompilers() {
    // A small host that is full because its code is cold would only stay so for longer.
    if (Runtime.getRuntime().availableProcessors() >= 2 * CORNER_CORES_MIN) {
      forThreadsNamed(COMPILERS, threadId -> Kernel.setNice(threadId, BULK));
    }
  }

  /** Returns the last three eighths of the cores, or all where there are too few to part. */
  static BitSet cornerOf(BitSet allowed) {
    int cores = allowed.cardinality();
    int kept = cores < 2 * CORNER_CORES_MIN ? cores : Math.max(CORNER_CORES_MIN, cores * 3 / 8);
    var corner = new BitSet();
    allowed.stream().skip(cores - kept).forEach(corner::set);
    return corner;
  }

  /** Leaves out the corner and the interrupted cores, as far as the host can spare them. */
  static BitSet quietOf(BitSet allowed, BitSet interrupted) {
    var quiet = (BitSet) allowed.clone();
    quiet.andNot(interrupted);
    if (isRoomy(allowed)) {
      quiet.andNot(cornerOf(allowed));
    }
    return quiet.cardinality() >= 2 * CORNER_CORES_MIN ? quiet : allowed;
  }

  private static boolean isRoomy(BitSet allowed) {
    return allowed.cardinality() - cornerOf(allowed).cardinality() >= ROOMY_CORES;
  }

  private static void retire(int threadId) {
    Kernel.setNice(threadId, BULK);
    corner(threadId);
  }

  private static void corner(int threadId) {
    Kernel.setSlice(threadId, Kernel.USUAL_SLICE);
    Kernel.setCores(threadId, cornerOf(allowedCores()));
  }

  /** Those of the process's first thread, which keeps what it was started with. */
  private static BitSet allowedCores() {
    return Kernel.coresOf((int) ProcessHandle.current().pid());
  }

  private static void forThreadsNamed(String pattern, IntConsumer action) {
    Threads.ids().stream()
        .filter(id -> Threads.nameOf(id).matches(pattern))
        .forEach(action::accept);
  }
}
