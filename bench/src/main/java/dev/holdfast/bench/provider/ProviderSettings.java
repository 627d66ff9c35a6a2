package dev.holdfast.bench.provider;

import dev.holdfast.bench.plan.Demand;
import dev.holdfast.bench.plan.Mix;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Span;
import dev.holdfast.bench.plan.Traffic;
import java.util.List;
import java.util.SplittableRandom;

/**
 * How the provider behaves.
 *
 * @param spread the sigma of its log-normal delay; with 0, every call takes the median
 * @param failures the share of attempts that it answers with a 500
 * @param connectionsMax a connection beyond these is accepted and closed at once
 * @param outages when it refuses every connection
 */
public record ProviderSettings(
    long medianMicros, double spread, double failures, int connectionsMax, List<Span> outages) {
  /** An abandoned payment is answered this long after its hold should have expired. */
  static final long ABANDONED_GRACE_MICROS = 2_000_000;

  /** A provider that never fails, and always takes the same time. */
  public static ProviderSettings steady(long delayMicros, List<Span> outages) {
    return new ProviderSettings(delayMicros, 0, 0, Integer.MAX_VALUE, outages);
  }

  /**
   * The calls under way at the plan's peak, by Little's law. Over HTTP/1.1 each is a connection.
   */
  public double callsUnderWay(Plan plan, Mix mix) {
    double holds = plan.hot().rate() * new Demand(plan, Traffic.HOT).peak();
    double calls = holds * (1 + mix.releases() + mix.abandoned()) + plan.others().rate();
    double meanSeconds = medianMicros / 1e6 * Math.exp(spread * spread / 2);
    double abandonedSeconds = mix.holdMillis() / 1e3 + ABANDONED_GRACE_MICROS / 1e6;
    return calls / (1 - failures) * meanSeconds + holds * mix.abandoned() * abandonedSeconds;
  }

  long drawDelayMicros(SplittableRandom random) {
    return (long) (medianMicros * Math.exp(spread * random.nextGaussian()));
  }
}
