package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.message.Message.ShardLoad;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The writes that are asked of each shard at this node, whoever owns it. They are counted where
 * they enter, since an owner that is swamped gets little done and so does not look busy.
 */
final class Demand {
  /** A crowd's shard is among the busiest at any node where much of it enters. */
  private static final int BUSIEST = 8;

  /** Hot shards are reported beyond the busiest, up to this many in all. */
  private static final int REPORTED_MAX = 64;

  /** Chance seldom adds so many to twice a shard's usual count. */
  private static final int SURGE_WRITES_MIN = 10;

  private final Map<Integer, Long> counts = new TreeMap<>();
  private Map<Integer, Long> lastRates = Map.of();
  private long sinceNanos;

  void add(Map<Integer, Long> writesByShard) {
    writesByShard.forEach((shard, writes) -> counts.merge(shard, writes, Long::sum));
  }

  /** Whether some shard's rate has doubled since the last report, to at least {@code rateMin}. */
  boolean hasSurged(long nowNanos, long rateMin) {
    double seconds = secondsUntil(nowNanos);
    return counts.entrySet().stream()
        .anyMatch(count -> {
          double usual = lastRates.getOrDefault(count.getKey(), 0L) * seconds;
          return count.getValue() >= Math.max(2 * usual + SURGE_WRITES_MIN, rateMin * seconds);
        });
  }

  /**
   * Returns the busiest shards of those that reach {@code rateMin}, with any others that reach
   * {@code hotRate}, and counts afresh.
   */
  List<ShardLoad> takeReport(long nowNanos, long rateMin, long hotRate) {
    double seconds = secondsUntil(nowNanos);
    lastRates = new TreeMap<>(counts);
    lastRates.replaceAll((_, writes) -> (long) (writes / seconds));
    restart(nowNanos);
    long hot = lastRates.values().stream().filter(rate -> rate >= hotRate).count();
    return lastRates.entrySet().stream()
        .filter(rate -> rate.getValue() >= rateMin)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(Math.clamp(hot, BUSIEST, REPORTED_MAX))
        .map(rate -> new ShardLoad(rate.getKey(), rate.getValue()))
        .toList();
  }

  long countedNanos(long nowNanos) {
    return nowNanos - sinceNanos;
  }

  void restart(long nowNanos) {
    counts.clear();
    sinceNanos = nowNanos;
  }

  private double secondsUntil(long nowNanos) {
    return Math.max(1, countedNanos(nowNanos)) / 1e9;
  }
}
