package dev.holdfast.bench.provider;

import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Tells a charge's first attempt from its repeats, which may come to any thread. */
final class FirstAttempts {
  private final Map<Integer, BitSet> versionsByShow = new ConcurrentHashMap<>();

  /** Only the few abandoned charges are here. */
  private final Map<Charge, Long> microsByCharge = new ConcurrentHashMap<>();

  private record Charge(int show, long buyer) {}

  /** Returns when this was first asked about a buyer's charge. */
  long cameMicros(int show, long buyer, long nowMicros) {
    return microsByCharge.computeIfAbsent(new Charge(show, buyer), _ -> nowMicros);
  }

  boolean isFirst(int show, long heldAt) {
    if (heldAt < 0 || heldAt > Integer.MAX_VALUE) return false; // The audit reports it.
    var versions = versionsByShow.computeIfAbsent(show, _ -> new BitSet());
    synchronized (versions) {
      if (versions.get((int) heldAt)) return false;
      versions.set((int) heldAt);
      return true;
    }
  }
}
