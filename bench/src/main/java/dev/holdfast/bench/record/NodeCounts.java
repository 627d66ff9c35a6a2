package dev.holdfast.bench.record;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * For each tenth of a second, what became of the hot show's requests that were sent to each node.
 * Its coarse histograms tell whether the p99 met its goal with any nodes left out, and roughly by
 * how much it missed. A node is given by its place in the run's list of nodes.
 */
public final class NodeCounts {
  /** The goal for the buyers' p99. A request that takes longer is slow. */
  public static final long GOAL_MICROS = 10_000;

  public static final int SLICES_PER_SECOND = 10;

  private static final long SLICE_MICROS = RunClock.SECOND_MICROS / SLICES_PER_SECOND;

  /** The longest wait of each bucket. One of them ends at the goal. */
  private static final long[] BOUNDS_MICROS =
      LongStream.of(
              3,
              5,
              7,
              10,
              15,
              20,
              30,
              50,
              70,
              100,
              150,
              200,
              300,
              500,
              700,
              1000,
              2000,
              5000,
              Integer.MAX_VALUE)
          .map(millis -> millis * 1000)
          .toArray();

  /** The sum over some slices and nodes. */
  public static final class Count {
    private final int[] waits = new int[BOUNDS_MICROS.length];
    private long failedAttempts;
    private long slowestMicros;

    public boolean metGoal() {
      return p99BoundMicros() <= GOAL_MICROS;
    }

    /** The p99 is at most this, and above the bound of the bucket before. */
    public long p99BoundMicros() {
      int bucket = 0;
      while (waitsFrom(bucket + 1) * 100 > waitsFrom(0)) bucket++;
      return Math.min(BOUNDS_MICROS[bucket], slowestMicros);
    }

    /** The attempts that got a 429, a 503 or no answer. */
    public long failedAttempts() {
      return failedAttempts;
    }

    public long slowestMicros() {
      return slowestMicros;
    }

    private long waitsFrom(int bucket) {
      return Arrays.stream(waits, bucket, waits.length).asLongStream().sum();
    }

    private void add(Count other) {
      Arrays.setAll(waits, bucket -> waits[bucket] + other.waits[bucket]);
      failedAttempts += other.failedAttempts;
      slowestMicros = Math.max(slowestMicros, other.slowestMicros);
    }
  }

  private final Map<Integer, Map<Integer, Count>> byNodeBySlice = new HashMap<>();

  /** Notes the end of a request that was first sent to {@code node}. */
  public void record(int node, long dueMicros, long atMicros) {
    var count = countOf((int) (dueMicros / SLICE_MICROS), node);
    count.waits[bucketOf(atMicros - dueMicros)]++;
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
        .mapToLong(count -> count.waitsFrom(bucketOf(GOAL_MICROS) + 1))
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
        for (int waits : node.getValue().waits) out.writeInt(waits);
        out.writeLong(node.getValue().failedAttempts);
        out.writeLong(node.getValue().slowestMicros);
      }
    }
    out.writeInt(-1);
  }

  void read(DataInputStream in) throws IOException {
    for (int slice = in.readInt(); slice >= 0; slice = in.readInt()) {
      var count = countOf(slice, in.readInt());
      for (int i = 0; i < count.waits.length; i++) count.waits[i] = in.readInt();
      count.failedAttempts = in.readLong();
      count.slowestMicros = in.readLong();
    }
  }

  private static int bucketOf(long waitMicros) {
    int bucket = 0;
    while (waitMicros > BOUNDS_MICROS[bucket]) bucket++;
    return bucket;
  }

  private Count countOf(int slice, int node) {
    return byNodeBySlice
        .computeIfAbsent(slice, _ -> new HashMap<>())
        .computeIfAbsent(node, _ -> new Count());
  }
}
