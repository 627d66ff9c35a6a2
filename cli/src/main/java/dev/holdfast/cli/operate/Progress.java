package dev.holdfast.cli.operate;

import java.time.Duration;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** Tells, about once a second, how far the copying of shards has got. Any thread may use it. */
final class Progress {
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private final Report report;
  private final int shards;
  private final Set<Integer> done = new HashSet<>();
  private final long beganAtNanos = System.nanoTime();
  private long toldAtNanos = beganAtNanos;
  private long bytes;

  Progress(Report report, int shards) {
    this.report = report;
    this.shards = shards;
  }

  synchronized void moved(int more) {
    bytes += more;
    long now = System.nanoTime();
    if (now - toldAtNanos >= PERIOD_NANOS) {
      toldAtNanos = now;
      long rate = (long) (bytes * 1e9 / (now - beganAtNanos));
      report.progress(
          "  %d of %d shards, %s, %s/s".formatted(done.size(), shards, size(bytes), size(rate)));
    }
  }

  synchronized void finished(int shard) {
    done.add(shard);
  }

  static String size(long bytes) {
    if (bytes < 1 << 20) {
      return Math.ceilDiv(bytes, 1 << 10) + " KiB";
    }
    return bytes < 1 << 30
        ? String.format(Locale.ROOT, "%.1f MiB", bytes / (double) (1 << 20))
        : String.format(Locale.ROOT, "%.2f GiB", bytes / (double) (1 << 30));
  }
}
