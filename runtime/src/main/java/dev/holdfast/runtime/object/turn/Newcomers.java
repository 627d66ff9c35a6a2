package dev.holdfast.runtime.object.turn;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Evicts small objects that were used only once, as soon as a thousand others have been loaded
 * after them. Left to fill the cache, each would cost the collector more than loading it again
 * does. One that soon comes back stays like any other, as in S3-FIFO (Yang and others). For the
 * loop only.
 */
final class Newcomers {
  static final int COUNT_MAX = 1024;

  private static final int REMEMBERED = 4 * COUNT_MAX;
  private static final int TYPES_MAX = 256;

  /** A larger object may be slow to load, and is worth keeping on the chance of a second use. */
  private static final int SMALL_BYTES = 64 << 10;

  private final SequencedSet<Activation> oldestFirst = new LinkedHashSet<>();

  /**
   * The hash codes of some that were lately evicted. A collision costs only memory or a load. Each
   * type has its own, or a stream of one type would have all others loaded for every use.
   */
  private final Map<String, int[]> evictedByType = new HashMap<>();

  void onLoaded(Activation activation) {
    int hash = activation.address().hashCode();
    if (evictedLike(activation)[slotOf(hash)] != hash) {
      oldestFirst.add(activation);
    }
  }

  void onRemoved(Activation activation) {
    oldestFirst.remove(activation);
  }

  void evictSurplus() {
    while (oldestFirst.size() > COUNT_MAX) {
      Activation oldest = oldestFirst.removeFirst();
      if (oldest.arrivals() <= 1 && oldest.objectBytes() <= SMALL_BYTES && oldest.tryEvict()) {
        int hash = oldest.address().hashCode();
        evictedLike(oldest)[slotOf(hash)] = hash;
      }
    }
  }

  private int[] evictedLike(Activation activation) {
    // A sender may name any type, so there may be more than the application has.
    if (evictedByType.size() > TYPES_MAX) {
      evictedByType.clear();
    }
    return evictedByType.computeIfAbsent(activation.address().type(), _ -> new int[REMEMBERED]);
  }

  private static int slotOf(int hash) {
    return Math.floorMod(hash, REMEMBERED);
  }
}
