package dev.holdfast.bench.cluster;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the servers did in some stretch of time. Stretches add up. */
public final class Usage {
  private final Map<String, Double> cpuSeconds = new TreeMap<>();
  private final Map<String, Long> peakBytes = new TreeMap<>();
  private final NavigableMap<Double, Double> gateWaitsUpTo = new TreeMap<>();
  private final Map<String, Share> shares = new TreeMap<>();
  private final Map<String, Double> pendingCalls = new TreeMap<>();
  private double loadCpuSeconds;
  private double stealSeconds;
  private double syncs;
  private double logEntries;
  private Hot hot = new Hot(0, 0, 0, 0);

  /** What the objects with a thread of their own used, and how fast their cores were. */
  public record Hot(double cpuSeconds, double turns, double probeSeconds, double probes) {}

  /** How many shards a node holds, and how many of them it owns. */
  public record Share(int replicas, int owned) {}

  public static Usage sum(List<Usage> stretches) {
    var sum = new Usage();
    for (var stretch : stretches) {
      synchronized (stretch) {
        stretch.cpuSeconds.forEach(
            (name, seconds) -> sum.cpuSeconds.merge(name, seconds, Double::sum));
        stretch.peakBytes.forEach((name, bytes) -> sum.peakBytes.merge(name, bytes, Math::max));
        stretch.gateWaitsUpTo.forEach(sum::addGateWaits);
        sum.shares.putAll(stretch.shares);
        sum.pendingCalls.putAll(stretch.pendingCalls);
        sum.addLoad(stretch.loadCpuSeconds);
        sum.addSteal(stretch.stealSeconds);
        sum.addLog(stretch.syncs, stretch.logEntries);
        sum.addHot(stretch.hot);
      }
    }
    return sum;
  }

  synchronized void addProcess(String name, double seconds, long residentBytes) {
    cpuSeconds.merge(name, seconds, Double::sum);
    peakBytes.merge(name, residentBytes, Math::max);
  }

  synchronized void setShare(String name, Share share) {
    shares.put(name, share);
  }

  synchronized void setPendingCalls(String name, double calls) {
    pendingCalls.put(name, calls);
  }

  synchronized void addLoad(double seconds) {
    loadCpuSeconds += seconds;
  }

  synchronized void addSteal(double seconds) {
    stealSeconds += seconds;
  }

  synchronized void addGateWaits(double upToSeconds, double count) {
    gateWaitsUpTo.merge(upToSeconds, count, Double::sum);
  }

  synchronized void addLog(double newSyncs, double newEntries) {
    syncs += newSyncs;
    logEntries += newEntries;
  }

  synchronized void addHot(Hot more) {
    hot =
        new Hot(
            hot.cpuSeconds + more.cpuSeconds,
            hot.turns + more.turns,
            hot.probeSeconds + more.probeSeconds,
            hot.probes + more.probes);
  }

  public synchronized Hot hot() {
    return hot;
  }

  public synchronized Map<String, Double> cpuSeconds() {
    return new TreeMap<>(cpuSeconds);
  }

  /** As each node last reported it. */
  public synchronized Map<String, Share> shares() {
    return new TreeMap<>(shares);
  }

  public synchronized Map<String, Long> peakBytes() {
    return new TreeMap<>(peakBytes);
  }

  /** NaN here, and below, means that the servers gave no such figure. */
  public synchronized double totalCpuSeconds() {
    return cpuSeconds.values().stream().reduce(Double::sum).orElse(Double.NaN);
  }

  /** The sum of what each node last reported. */
  public synchronized double pendingCalls() {
    return pendingCalls.values().stream().reduce(Double::sum).orElse(Double.NaN);
  }

  public synchronized double loadCpuSeconds() {
    return loadCpuSeconds;
  }

  /** The core-seconds that the host withheld from the first worker's machine. */
  public synchronized double stealSeconds() {
    return stealSeconds;
  }

  public synchronized double writesPerSync() {
    return logEntries / syncs;
  }

  /** The upper bound of the bucket that holds the percentile, so never less than the truth. */
  public synchronized double gateWaitMillis(double percentile) {
    double all = gateWaitsUpTo.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
    if (all == 0) return Double.NaN;
    return gateWaitsUpTo.entrySet().stream()
            .filter(bucket -> bucket.getValue() >= all * percentile / 100)
            .mapToDouble(Map.Entry::getKey)
            .findFirst()
            .orElseThrow()
        * 1000;
  }

  public synchronized double gateWaitShareWithin10Millis() {
    return gateWaitsUpTo.getOrDefault(0.01, 0.0)
        / gateWaitsUpTo.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
  }
}
