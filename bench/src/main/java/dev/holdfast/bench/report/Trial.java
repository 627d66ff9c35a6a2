package dev.holdfast.bench.report;

import dev.holdfast.bench.record.NodeCounts;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Judges one run of a search for capacity, from its result.json. */
public record Trial(JsonNode run) {
  private static final double GOAL_MILLIS = NodeCounts.GOAL_MICROS / 1000.0;

  /** A lag that ends this much above its level early in the run shows a growing backlog. */
  private static final double GROWTH_MILLIS_MAX = 100;

  /**
   * The lags that a backlog shows in: of buyers, of calls, of calls' answers and of messages. Few
   * reads find a ticket missing, so that lag needs a high percentile.
   */
  private static final List<String> LAGS =
      List.of(
          "/hot/waitMs/p50",
          "/hot/holdToChargeMs/p50",
          "/hot/holdToVerdictMs/p50",
          "/hot/ticketLagMs/p99");

  /** Why the cluster did not carry the rate, if it did not. Wrong answers are counted apart. */
  public Optional<String> failure() {
    if (run.path("unanswered").asLong() > 0)
      return Optional.of("some requests were never answered");
    if (p99Millis() > GOAL_MILLIS)
      return Optional.of("the p99 was " + Text.number(p99Millis()) + " ms");
    int seconds = run.path("seconds").size();
    int sixth = Math.max(1, seconds / 6);
    return LAGS.stream()
        .filter(lag ->
            median(lag, seconds - sixth, seconds) - median(lag, sixth, 2 * sixth)
                > GROWTH_MILLIS_MAX)
        .findFirst()
        .map(lag -> "a backlog grew, which " + lag + " shows");
  }

  public double p99Millis() {
    return run.at("/measured/hot/waitMs/p99").asDouble(Double.POSITIVE_INFINITY);
  }

  public long wrong() {
    return run.path("wrong").asLong();
  }

  public boolean measuredItself() {
    return Report.measuredItself(run.at("/measured/hot"));
  }

  public double stealSeconds() {
    return run.at("/measured/stealSeconds").asDouble(0);
  }

  /** NaN if none of those seconds has the figure. */
  private double median(String figure, int from, int to) {
    double[] values =
        IntStream.range(from, to)
            .mapToDouble(second -> Text.valueOf(run.path("seconds").path(second).at(figure)))
            .filter(value -> !Double.isNaN(value))
            .sorted()
            .toArray();
    return values.length == 0 ? Double.NaN : values[values.length / 2];
  }
}
