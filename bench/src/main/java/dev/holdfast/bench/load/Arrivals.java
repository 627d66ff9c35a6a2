package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Demand;
import dev.holdfast.bench.record.RunClock;
import java.util.SplittableRandom;

/** When a lane's requests are due: a Poisson process, fixed by its seed before any answer comes. */
final class Arrivals {
  private final Demand demand;
  private final double peak;
  private final double meanGapMicros;
  private final SplittableRandom random;
  private double exactMicros;
  private long lastMicros = -1;

  Arrivals(double perSecond, Demand demand, long seed) {
    this.demand = demand;
    this.peak = demand.peak();
    this.meanGapMicros = RunClock.SECOND_MICROS / (perSecond * peak);
    this.random = new SplittableRandom(seed);
  }

  /** Always later than the last, since the time is part of a buyer's id. */
  long nextMicros() {
    do { // Requests are drawn at the peak rate, and thinned out to the rate of their moment.
      exactMicros += random.nextExponential() * meanGapMicros;
    } while (random.nextDouble() * peak > demand.at((long) exactMicros));
    lastMicros = Math.max(lastMicros + 1, (long) exactMicros);
    return lastMicros;
  }
}
