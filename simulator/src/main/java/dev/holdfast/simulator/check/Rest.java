package dev.holdfast.simulator.check;

import static dev.holdfast.simulator.core.Promise.COMES_TO_REST;
import static dev.holdfast.simulator.core.Promise.SUMMARIES_ARE_TRUE;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.node.shard.EngineAudit;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.NodeProcess;

/** What must hold of a cluster whose faults have ended, and whose clients have left. */
public final class Rest {
  private static final long TIMEOUT = seconds(120);

  /** Longer than an idle node leaves between its ticks. */
  private static final long QUIET = millis(500);

  private Rest() {}

  /**
   * Waits for a moment at which all of it holds. Work that is under way ends by then, while room
   * that has leaked, a wrong count or a lost alarm stays.
   */
  public static void await(Cluster cluster) {
    long deadline = cluster.scheduler().now() + TIMEOUT;
    while (true) {
      checkRows(cluster);
      try {
        requireNoTurns(cluster);
        for (NodeProcess node : cluster.nodes()) {
          EngineAudit.checkAtRest(node.shards(), node.store().reader());
          node.replicator().status().forEach(owner -> requireCaughtUp(cluster, owner));
        }
        return;
      } catch (Invariant.Violation unrest) {
        if (cluster.scheduler().now() >= deadline) {
          throw COMES_TO_REST.broken(unrest.toString(), unrest);
        }
      }
    }
  }

  /** Checks what needs no rest, and so may be asked between any two steps. */
  public static void checkRows(Cluster cluster) {
    try {
      cluster.nodes().forEach(node -> EngineAudit.checkRows(node.shards(), node.store().reader()));
    } catch (Invariant.Violation untrue) {
      throw SUMMARIES_ARE_TRUE.broken(untrue.toString(), untrue);
    }
  }

  private static void requireNoTurns(Cluster cluster) {
    var watches =
        cluster.nodes().stream()
            .map(node -> node.shards().activations().watchLatest(Integer.MAX_VALUE))
            .toList();
    cluster.scheduler().runFor(QUIET);
    for (var watch : watches) {
      watch.get().forEach((object, turns) -> Invariant.check(turns == 0, object + " runs turns"));
    }
  }

  private static void requireCaughtUp(Cluster cluster, ShardStatus owner) {
    int shard = owner.record().shard();
    for (NodeId voter : owner.inSync()) {
      Invariant.check(
          cluster
              .machine(voter)
              .status(shard)
              .filter(it -> it.end().equals(owner.end()))
              .isPresent(),
          voter + " is called caught up, and lacks the last entry of shard " + shard);
    }
  }
}
