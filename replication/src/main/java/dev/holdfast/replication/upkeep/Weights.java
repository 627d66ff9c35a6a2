package dev.holdfast.replication.upkeep;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Map;

/**
 * What each shard weighs when owners are evened out: one, and more if it is busy. A weight follows
 * the shard's rate only once that has moved for good. Otherwise each burst, and each rate that
 * wavers, would send the shard's neighbours away and then bring them back.
 */
final class Weights {
  /** A shard weighs one more for each so many writes a second. */
  static final long WRITES_PER_WEIGHT = 250;

  /** A shard is hot for a node if it gets so many writes a second for each of its cores. */
  static final long HOT_WRITES_PER_CORE = 1_000;

  private static final int WEIGHT_MAX = 40_000;

  /** The weight of a shard that is hot for the smallest node. */
  static final int HOT_MIN = of(HOT_WRITES_PER_CORE);

  private static final int ROUNDS_TO_RISE = 3;
  private static final int ROUNDS_TO_FALL = 10;

  /** A weight stays while the rate has lately come this near to it. */
  private static final double SLACK = 1.5;

  /** The latest round first. */
  private final ArrayDeque<Map<Integer, Integer>> rounds = new ArrayDeque<>();

  private Map<Integer, Integer> steady = Map.of();

  static int of(long writesPerSecond) {
    return 1 + Math.clamp(writesPerSecond / WRITES_PER_WEIGHT, 0, WEIGHT_MAX);
  }

  /** Takes the weights that one round's rates would give. */
  void onRound(Map<Integer, Integer> measured) {
    rounds.addFirst(measured);
    if (rounds.size() > ROUNDS_TO_FALL) {
      rounds.removeLast();
    }
    var shards = new HashSet<>(steady.keySet());
    shards.addAll(measured.keySet());
    var next = new HashMap<Integer, Integer>();
    for (int shard : shards) {
      int least = rounds.size() < ROUNDS_TO_RISE ? 1 : lately(shard, ROUNDS_TO_RISE).getMin();
      int most = lately(shard, ROUNDS_TO_FALL).getMax();
      int weight = steady.getOrDefault(shard, 1);
      next.put(shard, least > SLACK * weight ? least : weight > SLACK * most ? most : weight);
    }
    next.values().removeIf(weight -> weight == 1);
    steady = next;
  }

  /** The weights of the shards that weigh more than one. */
  Map<Integer, Integer> steady() {
    return steady;
  }

  private IntSummaryStatistics lately(int shard, int count) {
    return rounds.stream()
        .limit(count)
        .mapToInt(it -> it.getOrDefault(shard, 1))
        .summaryStatistics();
  }
}
