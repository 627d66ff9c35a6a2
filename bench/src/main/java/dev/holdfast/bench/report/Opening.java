package dev.holdfast.bench.report;

import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.Measure;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** How a sale that opens among running shows gets up to its rate. */
record Opening(Plan plan, Findings findings) {
  /** A buyer who is refused or queued waits longer. The median would hide those. */
  private static final double P99_MILLIS_MAX = 250;

  private static final int STEADY_SECONDS = 3;

  /** The first second from which the show kept up with its buyers, with no backlog left. */
  OptionalInt fullRateFrom(int opening, int end) {
    return IntStream.rangeClosed(opening, end - STEADY_SECONDS)
        .filter(from -> IntStream.range(from, from + STEADY_SECONDS).allMatch(this::keepsUp))
        .findFirst();
  }

  private boolean keepsUp(int measuredSecond) {
    int second = plan.warmupSeconds() + measuredSecond;
    var timeline = findings.timeline();
    var waits = timeline.sum(Traffic.HOT, Measure.WAITS, second, second + 1);
    var due = timeline.sum(Traffic.HOT, List.of(Measure.OWN_LAG), second, second + 1);
    return waits.getTotalCount() >= due.getTotalCount() && Text.millis(waits, 99) <= P99_MILLIS_MAX;
  }
}
