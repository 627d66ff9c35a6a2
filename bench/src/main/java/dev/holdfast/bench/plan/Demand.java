package dev.holdfast.bench.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a traffic's rate moves over the run, as a multiple of the rate that the plan names. */
public final class Demand {
  /** Bursts and surges are whole multiples of this long, near enough to add them up by it. */
  static final long STEP_MICROS = 10_000;

  private static final long SECOND_MICROS = 1_000_000;

  private final double rampMicros;
  private final long opensMicros;
  private final long tourMicros;
  private final double tourFactor;
  private final Mix.@Nullable Bursts bursts;
  private final List<Plan.Surge> surges;

  public Demand(Plan plan, Traffic traffic) {
    boolean crowd = traffic == Traffic.HOT || traffic == Traffic.ACCOUNTS;
    var mix = plan.hot().mix();
    this.rampMicros = plan.warmupSeconds() * SECOND_MICROS / 2.0;
    boolean isSale = mix != null && traffic != Traffic.OTHERS;
    this.opensMicros = isSale ? plan.warmupSeconds() * SECOND_MICROS : 0;
    this.tourMicros = plan.tourMicros();
    this.tourFactor = crowd ? plan.hot().tour().factor() : 1;
    this.bursts = crowd && mix != null ? mix.bursts() : null;
    this.surges = crowd ? plan.hot().surges() : List.of();
  }

  /**
   * The rate climbs from nothing over the first half of the warm-up, but a sale opens at its full
   * rate when that is over. Of two surges, the larger counts.
   */
  public double at(long micros) {
    if (micros < opensMicros) return 0;
    double surge = 1;
    for (var each : surges)
      if (each.span().contains(micros)) surge = Math.max(surge, each.factor());
    double burst = bursts == null ? 1 : bursts.factorIn(micros / SECOND_MICROS);
    double tour = micros < tourMicros ? 1 : tourFactor;
    return tour * surge * burst * (micros < rampMicros ? micros / rampMicros : 1);
  }

  public double peak() {
    double surge = surges.stream().mapToDouble(Plan.Surge::factor).max().orElse(1);
    return tourFactor * surge * (bursts == null ? 1 : bursts.factor());
  }

  /** How many seconds at the plan's rate the surges add to the run, at most. */
  double surplusSeconds() {
    return surges.stream()
        .mapToDouble(surge ->
            (surge.factor() - 1)
                * (surge.span().toMicros() - surge.span().fromMicros())
                / SECOND_MICROS)
        .sum();
  }
}
