package dev.holdfast.bench.record;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * For each second, how many of the hot show's requests were first sent to each node, and how many
 * of those were slow. That is enough to tell whether the p99 met its goal with any nodes left out,
 * at far less cost than a histogram for each node.
 */
public final class NodeCounts {
  /** The goal for the buyers' p99. A request that takes longer is slow. */
  public static final long GOAL_MICROS = 10_000;

  private static final class Count {
    long requests;
    long slow;
  }

  private final Map<Integer, Map<Integer, Count>> byNodeBySecond = new HashMap<>();

  /** The node is given by its place in the run's list of nodes. */
  public void record(int node, long dueMicros, long atMicros) {
    add(
        (int) (dueMicros / RunClock.SECOND_MICROS),
        node,
        1,
        atMicros - dueMicros > GOAL_MICROS ? 1 : 0);
  }

  /** Whether a second's p99 met the goal, without the requests first sent to some nodes. */
  public boolean metGoal(int second, Set<Integer> nodesLeftOut) {
    var sum = new Count();
    byNodeBySecond
        .getOrDefault(second, Map.of())
        .forEach((node, count) -> {
          if (nodesLeftOut.contains(node)) return;
          sum.requests += count.requests;
          sum.slow += count.slow;
        });
    return sum.slow * 100 <= sum.requests;
  }

  public long slowRequestsFrom(int second) {
    return byNodeBySecond.entrySet().stream()
        .filter(byNode -> byNode.getKey() >= second)
        .flatMap(byNode -> byNode.getValue().values().stream())
        .mapToLong(count -> count.slow)
        .sum();
  }

  void add(NodeCounts other) {
    other.byNodeBySecond.forEach((second, byNode) ->
        byNode.forEach((node, count) -> add(second, node, count.requests, count.slow)));
  }

  void write(DataOutputStream out) throws IOException {
    for (var second : byNodeBySecond.entrySet()) {
      for (var node : second.getValue().entrySet()) {
        out.writeInt(second.getKey());
        out.writeInt(node.getKey());
        out.writeLong(node.getValue().requests);
        out.writeLong(node.getValue().slow);
      }
    }
    out.writeInt(-1);
  }

  void read(DataInputStream in) throws IOException {
    for (int second = in.readInt(); second >= 0; second = in.readInt()) {
      add(second, in.readInt(), in.readLong(), in.readLong());
    }
  }

  private void add(int second, int node, long requests, long slow) {
    var count =
        byNodeBySecond
            .computeIfAbsent(second, _ -> new HashMap<>())
            .computeIfAbsent(node, _ -> new Count());
    count.requests += requests;
    count.slow += slow;
  }
}
