package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message.ShardLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How busy shards are, or are about to be. Owners measure it, and an operator may announce it to
 * any node, since an owner that is swamped gets little done and so does not look busy.
 */
final class Heat {
  private final Map<Integer, Estimate> expected = new TreeMap<>();
  private final Map<Source, Estimate> reported = new HashMap<>();

  private record Source(NodeId node, int shard) {}

  private record Estimate(long writesPerSecond, long untilNanos) {
    boolean hasLapsed(long nowNanos) {
      return nowNanos - untilNanos >= 0;
    }
  }

  void expect(int shard, long writesPerSecond, long untilNanos) {
    expected.put(shard, new Estimate(writesPerSecond, untilNanos));
  }

  /** Returns what this node has been told to expect, which it reports beside what it measures. */
  List<ShardLoad> expected(long nowNanos) {
    expected
        .values()
        .removeIf(estimate -> estimate.hasLapsed(nowNanos) || estimate.writesPerSecond == 0);
    return expected.entrySet().stream()
        .map(entry -> new ShardLoad(entry.getKey(), entry.getValue().writesPerSecond))
        .toList();
  }

  /** A node may name a shard twice, if it owns one that it also expects. */
  void onReport(NodeId from, List<ShardLoad> loads, long untilNanos) {
    var highest = new HashMap<Integer, Long>();
    loads.forEach(load -> highest.merge(load.shard(), load.writesPerSecond(), Math::max));
    highest.forEach(
        (shard, rate) -> reported.put(new Source(from, shard), new Estimate(rate, untilNanos)));
  }

  /** Returns the weight of each reported shard, by the highest report that is still believed. */
  Map<Integer, Integer> weights(long nowNanos) {
    reported.values().removeIf(estimate -> estimate.hasLapsed(nowNanos));
    var weights = new HashMap<Integer, Integer>();
    reported.forEach((source, estimate) ->
        weights.merge(source.shard, OwnerMoves.weightOf(estimate.writesPerSecond), Math::max));
    return weights;
  }
}
