package dev.holdfast.host.thread;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sets the cores on which this process's threads may run. Each has a <em>home</em>, less the cores
 * that all shun for the moment, unless it has been given one of those to itself.
 */
final class Placement {
  /** Only while cores are shunned. At other times the kernel has every thread's home. */
  private static final Map<Integer, BitSet> homes = new HashMap<>();

  private static BitSet shunned = new BitSet();
  private static Map<Integer, Integer> keptCores = Map.of();

  private Placement() {}

  /** Those of the process's first thread, which keeps what it was started with. */
  static BitSet allowedCores() {
    return Kernel.coresOf(firstThread());
  }

  static synchronized void setHome(int threadId, BitSet home) {
    if (shunned.isEmpty()) {
      Kernel.setCores(threadId, home);
    } else {
      int id = threadId == Kernel.THIS_THREAD ? Precedence.currentThreadId() : threadId;
      homes.put(id, home);
      Kernel.setCores(id, coresFor(id, home, allowedCores()));
    }
  }

  /**
   * Moves every thread off the {@code full} cores and the kept ones, but for those who keep them.
   */
  static synchronized void arrange(BitSet full, Map<Integer, Integer> coresByKeeper) {
    var wanted = (BitSet) full.clone();
    coresByKeeper.values().forEach(wanted::set);
    boolean allAreHome = shunned.isEmpty();
    if (allAreHome && wanted.isEmpty()) {
      return;
    }
    boolean isChange = !wanted.equals(shunned) || !coresByKeeper.equals(keptCores);
    BitSet allowed = allowedCores();
    shunned = wanted;
    keptCores = Map.copyOf(coresByKeeper);
    List<Integer> threads = Threads.ids();
    homes.keySet().retainAll(Set.copyOf(threads));
    for (int id : threads) {
      if (id != firstThread() && (isChange || !homes.containsKey(id))) {
        // One that began meanwhile has what was left to its parent, which is no home.
        BitSet home = homes.computeIfAbsent(id, _ -> allAreHome ? Kernel.coresOf(id) : allowed);
        Kernel.setCores(id, coresFor(id, home, allowed));
      }
    }
    if (shunned.isEmpty()) {
      homes.clear();
    }
  }

  /** A thread that has lost over half of its home may use any core that is not shunned. */
  static BitSet leftOf(BitSet home, BitSet allowed, BitSet lost) {
    var left = (BitSet) home.clone();
    left.andNot(lost);
    if (2 * left.cardinality() < home.cardinality()) {
      left.or(allowed);
      left.andNot(lost);
    }
    return left;
  }

  private static BitSet coresFor(int threadId, BitSet home, BitSet allowed) {
    Integer kept = keptCores.get(threadId);
    if (kept == null) {
      return leftOf(home, allowed, shunned);
    }
    var only = new BitSet();
    only.set(kept);
    return only;
  }

  private static int firstThread() {
    return (int) ProcessHandle.current().pid();
  }
}
