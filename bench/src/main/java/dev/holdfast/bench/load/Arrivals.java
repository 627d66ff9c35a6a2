package dev.holdfast.bench.load;

import dev.holdfast.bench.record.RunClock;
import java.util.SplittableRandom;

/**
 * When a lane's requests are due: a Poisson process, fixed by its seed before any answer comes. The
 * rate climbs from nothing over the first half of the warm-up.
 */
final class Arrivals {
  private final double meanGapMicros;
  private final double rampMicros;
  private final SplittableRandom random;
  private double exactMicros;
  private long lastMicros = -1;

  Arrivals(double perSecond, int warmupSeconds, long seed) {
    this.meanGapMicros = RunClock.SECOND_MICROS / perSecond;
    this.rampMicros = warmupSeconds * RunClock.SECOND_MICROS / 2.0;
    this.random = new SplittableRandom(seed);
  }

  /** Always later than the last, since the time is part of a buyer's id. */
  long nextMicros() {
    do {
      exactMicros += random.nextExponential() * meanGapMicros;
    } while (random.nextDouble() * rampMicros > exactMicros);
    lastMicros = Math.max(lastMicros + 1, (long) exactMicros);
    return lastMicros;
  }
}
