package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message.ShardLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How busy shards are, or are about to be: the sum of what enters at all nodes, or what an operator
 * has announced to any node, whichever is more.
 */
final class Heat {
  private final Map<Integer, Estimate> expected = new TreeMap<>();
  private final Map<Source, Estimate> announced = new HashMap<>();
  private final Map<NodeId, Report> demand = new HashMap<>();

  private record Source(NodeId node, int shard) {}

  private record Estimate(long writesPerSecond, long untilNanos) {
    boolean hasLapsed(long nowNanos) {
      return nowNanos - untilNanos >= 0;
    }
  }

  private record Report(List<ShardLoad> loads, long untilNanos) {}

  void expect(int shard, long writesPerSecond, long untilNanos) {
    expected.put(shard, new Estimate(writesPerSecond, untilNanos));
  }

  /** Returns what this node has been told to expect, which it announces in each round. */
  List<ShardLoad> expected(long nowNanos) {
    expected
        .values()
        .removeIf(estimate -> estimate.hasLapsed(nowNanos) || estimate.writesPerSecond == 0);
    return expected.entrySet().stream()
        .map(entry -> new ShardLoad(entry.getKey(), entry.getValue().writesPerSecond))
        .toList();
  }

  /** A node of the last release names a shard twice, if it owns one that it also expects. */
  void onAnnounced(NodeId from, List<ShardLoad> loads, long untilNanos) {
    var highest = new HashMap<Integer, Long>();
    loads.forEach(load -> highest.merge(load.shard(), load.writesPerSecond(), Math::max));
    highest.forEach(
        (shard, rate) -> announced.put(new Source(from, shard), new Estimate(rate, untilNanos)));
  }

  /** Takes a node's demand, in place of its last. */
  void onDemand(NodeId from, List<ShardLoad> loads, long untilNanos) {
    demand.put(from, new Report(loads, untilNanos));
  }

  /** Returns the weight of each busy shard, by the reports that are still believed. */
  Map<Integer, Integer> weights(long nowNanos) {
    announced.values().removeIf(estimate -> estimate.hasLapsed(nowNanos));
    demand.values().removeIf(report -> nowNanos - report.untilNanos >= 0);
    var rates = new HashMap<Integer, Long>();
    for (Report report : demand.values()) {
      report.loads.forEach(load -> rates.merge(load.shard(), load.writesPerSecond(), Long::sum));
    }
    announced.forEach((source, it) -> rates.merge(source.shard, it.writesPerSecond, Math::max));
    var weights = new HashMap<Integer, Integer>();
    rates.forEach((shard, rate) -> weights.put(shard, Weights.of(rate)));
    weights.values().removeIf(weight -> weight == 1);
    return weights;
  }
}
