package dev.holdfast.runtime.node.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.queue.WakeRowAudit;
import dev.holdfast.runtime.state.DirectoryAudit;
import dev.holdfast.runtime.state.ShardStore;
import java.util.Objects;

/**
 * Compares the engine's summaries with what they summarise, and throws an {@link
 * Invariant.Violation} at the first difference. It reads whole shards and every thread's state, so
 * it is for a node that is being simulated.
 */
public final class EngineAudit {
  private EngineAudit() {}

  /** Checks the summaries that are stored, which are right at every moment. */
  public static void checkRows(Shards node, StoreReader store) {
    for (int shard : node.served()) {
      WakeRowAudit.check(new ShardStore(store, shard));
      DirectoryAudit.check(new ShardStore(store, shard), node.ports().format());
    }
  }

  /** Checks those in memory, which are right once nothing is under way. */
  public static void checkAtRest(Shards node, StoreReader store) {
    Invariant.check(node.forwarder().inHandCount() == 0, "an invocation has no outcome");
    node.activations().room().checkAtRest();
    node.dispatchers().checkAtRest();
    node.messages().checkAtRest();
    for (int shard : node.served()) {
      ShardEngine engine = Objects.requireNonNull(node.serving(shard));
      Invariant.check(engine.invocations() == 0, "shard " + shard + " owes an answer");
      engine.queues().checkAtRest(new ShardStore(store, shard));
    }
  }
}
