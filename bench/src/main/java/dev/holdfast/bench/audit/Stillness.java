package dev.holdfast.bench.audit;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * A request that its buyer has given up may still run. If it did so after its show was listed, its
 * hold would pass for a lost one.
 */
final class Stillness {
  /** A node gives a request up so long after it has read it. */
  static final Duration SPELL = Duration.ofSeconds(10);

  private static final int SPELLS_MAX = 30;

  private Stillness() {}

  /** Returns once two readings, a spell apart, are equal, or it has waited in vain. */
  static <T> void await(Supplier<T> reading, Duration spell) {
    T last = reading.get();
    for (int spells = 0; spells < SPELLS_MAX; spells++) {
      long endNanos = System.nanoTime() + spell.toNanos();
      while (endNanos - System.nanoTime() > 0) LockSupport.parkNanos(endNanos - System.nanoTime());
      T next = reading.get();
      if (next.equals(last)) return;
      last = next;
    }
  }
}
