package dev.holdfast.server.metrics;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.DoubleStream;

/**
 * A histogram of waits with a single writer. It is fed for every batch of turns, on the loop, so
 * recording is two plain stores: no compare-and-set, and nothing that a scrape can hold up.
 */
final class WaitHistogram implements Collector {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double[] BOUNDS_SECONDS = {
    0.0001,
    0.00015,
    0.0002,
    0.0003,
    0.0004,
    0.0005,
    0.00075,
    0.001,
    0.0015,
    0.002,
    0.0025,
    0.003,
    0.004,
    0.005,
    0.0075,
    0.01,
    0.015,
    0.02,
    0.025,
    0.05,
    0.1,
    0.25,
    0.5,
    1,
    2.5,
    5,
    10,
    Double.POSITIVE_INFINITY
  };
  private static final long[] BOUNDS_NANOS =
      DoubleStream.of(BOUNDS_SECONDS).mapToLong(s -> Math.round(s * NANOS_PER_SECOND)).toArray();

  /** Kept after the buckets. In microseconds, since a busy node's nanoseconds would overflow. */
  private static final int SUM = BOUNDS_SECONDS.length;

  private final String name;
  private final String help;
  private final AtomicLongArray cells = new AtomicLongArray(SUM + 1);

  WaitHistogram(String name, String help) {
    this.name = name;
    this.help = help;
  }

  void record(long nanos, int times) {
    int bucket = 0;
    while (nanos > BOUNDS_NANOS[bucket]) {
      bucket++;
    }
    cells.setOpaque(bucket, cells.getPlain(bucket) + times);
    cells.setOpaque(SUM, cells.getPlain(SUM) + Math.max(0, nanos + 500) / 1000 * times);
  }

  long[] counts() {
    long[] counts = new long[SUM];
    Arrays.setAll(counts, cells::get);
    return counts;
  }

  /** The last bucket has no upper bound, so its lower one stands in. */
  static double upperBoundSeconds(int bucket) {
    return BOUNDS_SECONDS[Math.min(bucket, SUM - 2)];
  }

  @Override
  public HistogramSnapshot collect() {
    var point =
        HistogramDataPointSnapshot.builder()
            .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, counts()))
            .sum(cells.get(SUM) / 1e6);
    return HistogramSnapshot.builder().name(name).help(help).dataPoint(point.build()).build();
  }
}
