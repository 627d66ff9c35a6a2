package dev.holdfast.server.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides when each of one thread's watchers is next served.
 *
 * <p>A push costs a system call and a packet, almost whatever its size, so a larger crowd is served
 * at a longer interval. The crowd is divided into cohorts, whose turns are spread evenly over that
 * interval. A cohort stays together, so its watchers are at one version and share one message.
 */
final class Cohorts<W> {
  /** No interval is shorter, and neither is the time between two turns within one. */
  static final long GAP_NANOS_MIN = 10_000_000;

  /**
   * The interval is this times the crowd to the power of two thirds, so that lag and pushes share
   * the cost of a crowd: 100 watchers wait 22 ms and take 4,500 pushes a second, and 10,000 wait
   * 500 ms and take 20,000. At a fixed rate of pushes, more nodes would make a crowd cost more.
   */
  private static final double INTERVAL_NANOS_FOR_ONE = 1_000_000;

  /** Intervals go by steps of this ratio, so that one watcher more or less moves nobody's turn. */
  private static final double STEP = Math.sqrt(2);

  private final NavigableMap<Long, List<W>> byTurn = new TreeMap<>();
  private final long intervalNanosMax;
  private final int cohortsMax;
  private final long cohortGapNanosMin;
  private final long originNanos;

  /** Threads whose {@code originNanos} differ serve their cohorts at different times. */
  Cohorts(long intervalNanosMax, int cohortsMax, int threads, long originNanos) {
    // Each cohort costs an encoding, so an interval that is longer to save CPU must not add any.
    cohortGapNanosMin = GAP_NANOS_MIN * FeedLimits.THREADS_MAX / threads;
    this.cohortsMax = cohortsMax;
    this.intervalNanosMax = intervalNanosMax;
    this.originNanos = originNanos;
  }

  /**
   * Returns the interval for a feed that has {@code audience} of this node's {@code all} watchers.
   * Other feeds' watchers count for less, since most of those feeds are quiet.
   *
   * <p>A node with fewer {@code threads} has fewer cores, and pushes as much less often. Otherwise
   * 150 watchers would take from a host of two cores what its buyers need.
   */
  static long intervalNanos(int audience, int all, int threads) {
    double crowd = Math.max(audience, all / 3);
    double nanos = Math.cbrt(crowd * crowd) * INTERVAL_NANOS_FOR_ONE;
    return (long) (nanos * FeedLimits.THREADS_MAX / threads);
  }

  /**
   * Adds a watcher to the next turn of its cohort, which its {@code number} chooses. A {@code
   * stretch} makes the interval that many times as long, and leaves the cohorts as they are.
   */
  void add(W watcher, int number, long wantedIntervalNanos, int stretch, long nowNanos) {
    long usual = nearestStep(wantedIntervalNanos);
    int cohorts = Math.clamp(usual / cohortGapNanosMin, 1, cohortsMax);
    long interval = usual * stretch;
    long offset = interval * Math.floorMod(number, cohorts) / cohorts;
    long elapsed = nowNanos - originNanos;
    long turn = elapsed + interval - Math.floorMod(elapsed - offset, interval);
    byTurn.computeIfAbsent(turn, _ -> new ArrayList<>()).add(watcher);
  }

  /** Takes out the first cohort whose turn has come. It is empty if there is none. */
  List<W> takeDue(long nowNanos) {
    return isEmpty() || nextTurnNanos() - nowNanos > 0
        ? List.of()
        : byTurn.pollFirstEntry().getValue();
  }

  boolean isEmpty() {
    return byTurn.isEmpty();
  }

  /** Only unless it {@link #isEmpty}. */
  long nextTurnNanos() {
    return originNanos + byTurn.firstKey();
  }

  private long nearestStep(long wantedNanos) {
    double step = intervalNanosMax;
    while (step > wantedNanos * Math.sqrt(STEP) && step > GAP_NANOS_MIN) {
      step /= STEP;
    }
    return Math.max(GAP_NANOS_MIN, Math.round(step));
  }
}
