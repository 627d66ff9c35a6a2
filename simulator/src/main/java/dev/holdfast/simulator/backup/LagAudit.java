package dev.holdfast.simulator.backup;

import static dev.holdfast.simulator.core.Promise.EVERY_MOMENT_RESTORES;

import dev.holdfast.runtime.backup.upload.BackupStanding;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** No node may say that the backup is less far behind than a restore finds it. */
public final class LagAudit {
  /** A cut dates the next entries a millisecond later, whatever the clocks say. */
  private static final long SLACK_MILLIS = 50;

  private final Cluster cluster;
  private final Clocks clocks;
  private final Map<NodeProcess, Long> firstSeenMillis = new HashMap<>();

  public LagAudit(Cluster cluster, Clocks clocks) {
    this.cluster = cluster;
    this.clocks = clocks;
  }

  /** A node that has just started may know no more than that. */
  public void check(long newestMillis) {
    long now = cluster.wallMillis();
    long slowestMillis = clocks.errorsMillis(_ -> true, 0, Long.MAX_VALUE).getMin();
    for (NodeProcess node : cluster.nodes()) {
      long since = firstSeenMillis.computeIfAbsent(node, _ -> now);
      long age = Math.min(now - since, now + slowestMillis - newestMillis);
      long lag = lagOf(node);
      EVERY_MOMENT_RESTORES.check(
          lag + SLACK_MILLIS >= age,
          () -> "a node says that the backup is %d ms behind, and it is %d".formatted(lag, age));
    }
  }

  /** Returns the greatest that any node reports. */
  public long worstMillis() {
    return cluster.nodes().stream().mapToLong(LagAudit::lagOf).max().orElseThrow();
  }

  public List<BackupStanding> standings() {
    return cluster.nodes().stream()
        .map(it -> it.shards().backup().standing().orElseThrow())
        .toList();
  }

  private static long lagOf(NodeProcess node) {
    return node.shards().backup().standing().orElseThrow().lagMillis();
  }
}
