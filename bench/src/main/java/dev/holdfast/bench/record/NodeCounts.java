package dev.holdfast.bench.record;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * For each tenth of a second, what became of the hot show's requests that were sent to each node.
 * That is enough to tell whether the p99 met its goal with any nodes left out, at far less cost
 * than a histogram for each node. A node is given by its place in the run's list of nodes.
 */
public final class NodeCounts {
  /** The goal for the buyers' p99. A request that takes longer is slow. */
  public static final long GOAL_MICROS = 10_000;

  public static final int SLICES_PER_SECOND = 10;

  private static final long SLICE_MICROS = RunClock.SECOND_MICROS / SLICES_PER_SECOND;

  /** The sum over some slices and nodes. */
  public static final class Count {
    private long requests;
    private long slow;
    private long failedAttempts;
    private long slowestMicros;

    public boolean metGoal() {
      return slow * 100 <= requests;
    }

    /** The attempts that got a 429, a 503 or no answer. */
    public long failedAttempts() {
      return failedAttempts;
    }

    public long slowestMicros() {
      return slowestMicros;
    }

    private void add(Count other) {
      requests += other.requests;
      slow += other.slow;
      failedAttempts += other.failedAttempts;
      slowestMicros = Math.max(slowestMicros, other.slowestMicros);
    }
  }

  private final Map<Integer, Map<Integer, Count>> byNodeBySlice = new HashMap<>();

  /** Notes the end of a request that was first sent to {@code node}. */
  public void record(int node, long dueMicros, long atMicros) {
    var count = countOf((int) (dueMicros / SLICE_MICROS), node);
    count.requests++;
    count.slow += atMicros - dueMicros > GOAL_MICROS ? 1 : 0;
    count.slowestMicros = Math.max(count.slowestMicros, atMicros - dueMicros);
  }

  /** Notes that one attempt at {@code node} has failed. */
  public void recordFailure(int node, long dueMicros) {
    countOf((int) (dueMicros / SLICE_MICROS), node).failedAttempts++;
  }

  /** Sums the slices from {@code from} up to but without {@code to}. */
  public Count sum(int from, int to, Set<Integer> nodesLeftOut) {
    var sum = new Count();
    for (int slice = from; slice < to; slice++) {
      byNodeBySlice
          .getOrDefault(slice, Map.of())
          .forEach((node, count) -> {
            if (!nodesLeftOut.contains(node)) sum.add(count);
          });
    }
    return sum;
  }

  public long slowRequests() {
    return byNodeBySlice.values().stream()
        .flatMap(byNode -> byNode.values().stream())
        .mapToLong(count -> count.slow)
        .sum();
  }

  void add(NodeCounts other) {
    other.byNodeBySlice.forEach(
        (slice, byNode) -> byNode.forEach((node, count) -> countOf(slice, node).add(count)));
  }

  void write(DataOutputStream out) throws IOException {
    for (var slice : byNodeBySlice.entrySet()) {
      for (var node : slice.getValue().entrySet()) {
        out.writeInt(slice.getKey());
        out.writeInt(node.getKey());
        out.writeLong(node.getValue().requests);
        out.writeLong(node.getValue().slow);
        out.writeLong(node.getValue().failedAttempts);
        out.writeLong(node.getValue().slowestMicros);
      }
    }
    out.writeInt(-1);
  }

  void read(DataInputStream in) throws IOException {
    for (int slice = in.readInt(); slice >= 0; slice = in.readInt()) {
      var count = countOf(slice, in.readInt());
      count.requests = in.readLong();
      count.slow = in.readLong();
      count.failedAttempts = in.readLong();
      count.slowestMicros = in.readLong();
    }
  }

  private Count countOf(int slice, int node) {
    return byNodeBySlice
        .computeIfAbsent(slice, _ -> new HashMap<>())
        .computeIfAbsent(node, _ -> new Count());
  }
}
