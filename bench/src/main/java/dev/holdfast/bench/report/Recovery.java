package dev.holdfast.bench.report;

import static dev.holdfast.bench.record.NodeCounts.SLICES_PER_SECOND;

import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.NodeCounts;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What one event cost the hot show's buyers, from its start until the next event that began after
 * it was done.
 *
 * @param from the first second of that time, and {@code to} the second after its last. Both count
 *     from the start of the load, as {@code doneSecond} does
 * @param doneSecond when the last node concerned was back
 */
record Recovery(Findings findings, int from, int to, int doneSecond) {
  /** A slow second after so many calm ones is no longer blamed on the event. */
  private static final int CALM_SECONDS = 5;

  int longestStallMillis() {
    return findings.longestStallMillis(Traffic.HOT, from, to);
  }

  long count(Measure... measures) {
    return findings.timeline().sum(Traffic.HOT, List.of(measures), from, to).getTotalCount();
  }

  /**
   * The second from which the p99 was within its goal again, or empty if the time ended first.
   *
   * @param nodesLeftOut requests that were first sent to these do not count
   */
  OptionalInt calmFrom(Set<Integer> nodesLeftOut) {
    int calmFrom = from;
    for (int second = from;
        second < to && second < Math.max(calmFrom, doneSecond) + CALM_SECONDS;
        second++) {
      if (!sum(second, second + 1, nodesLeftOut).metGoal()) calmFrom = second + 1;
    }
    return calmFrom < to ? OptionalInt.of(calmFrom) : OptionalInt.empty();
  }

  long failedAttempts(Set<Integer> nodesLeftOut) {
    return sum(from, to, nodesLeftOut).failedAttempts();
  }

  /** The slowest wait of each tenth of a second, by when its request was due. */
  LongStream slowestMillis(Set<Integer> nodesLeftOut) {
    return IntStream.range(from * SLICES_PER_SECOND, to * SLICES_PER_SECOND)
        .mapToObj(slice -> findings.nodeCounts().sum(slice, slice + 1, nodesLeftOut))
        .mapToLong(count -> count.slowestMicros() / 1000);
  }

  /** An upper bound of each second's p99. */
  LongStream p99BoundsMillis(Set<Integer> nodesLeftOut) {
    return IntStream.range(from, to)
        .mapToLong(second -> sum(second, second + 1, nodesLeftOut).p99BoundMicros())
        .map(micros -> Math.ceilDiv(micros, 1000));
  }

  private NodeCounts.Count sum(int fromSecond, int toSecond, Set<Integer> nodesLeftOut) {
    return findings
        .nodeCounts()
        .sum(fromSecond * SLICES_PER_SECOND, toSecond * SLICES_PER_SECOND, nodesLeftOut);
  }
}
