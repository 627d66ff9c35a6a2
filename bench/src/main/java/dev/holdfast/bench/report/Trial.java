package dev.holdfast.bench.report;

import dev.holdfast.bench.cluster.Event;
import dev.holdfast.bench.record.NodeCounts;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Judges one run of a search for capacity, from its result.json. A run with an event, such as the
 * death of the show's owner, is judged by what the cluster carries just after that event.
 */
public record Trial(JsonNode run) {
  private static final double GOAL_MILLIS = NodeCounts.GOAL_MICROS / 1000.0;

  /** The time that a cluster gets to work off the requests that an event has held up. */
  private static final int SETTLING_SECONDS = 5;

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

  /** The first second that will count, if the events come at their times. */
  public static int firstJudgedSecond(List<Event> events) {
    return events.isEmpty() ? 0 : settledSecond(events.getFirst().at().toMillis() / 1e3);
  }

  /** The first second that counts in a run whose first event comes at the given time. */
  static int settledSecond(double eventSeconds) {
    return (int) Math.round(eventSeconds) + SETTLING_SECONDS;
  }

  /** Why the cluster did not carry the rate, if it did not. Wrong answers are counted apart. */
  public Optional<String> failure() {
    if (run.path("unanswered").asLong() > 0)
      return Optional.of("some requests were never answered");
    if (p99Millis() > GOAL_MILLIS)
      return Optional.of("the p99 was " + Text.number(p99Millis()) + " ms");
    int end = run.path("seconds").size();
    int start = end - (judged().path("toSecond").asInt() - judged().path("fromSecond").asInt());
    int sixth = Math.max(1, (end - start) / 6);
    return LAGS.stream()
        .filter(lag ->
            median(lag, end - sixth, end) - median(lag, start + sixth, start + 2 * sixth)
                > GROWTH_MILLIS_MAX)
        .findFirst()
        .map(lag -> "a backlog grew, which " + lag + " shows");
  }

  public double p99Millis() {
    return judged().at("/hot/waitMs/p99").asDouble(Double.POSITIVE_INFINITY);
  }

  public long wrong() {
    return run.path("wrong").asLong();
  }

  public boolean measuredItself() {
    return Report.measuredItself(judged().path("hot"));
  }

  /** The figures that the search's last line gives for its best trial. */
  public List<String> figures() {
    return Report.trialFigures(judged());
  }

  private JsonNode judged() {
    return run.path(run.has("afterFirstEvent") ? "afterFirstEvent" : "measured");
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
