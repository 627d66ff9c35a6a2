package dev.holdfast.runtime.node.shard;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.log.Changes;
import java.util.ArrayDeque;

/**
 * Holds the answers to an operator's orders until every later owner would find their effects (G2).
 * They bypass the object's gate, since a stuck object must obey too. For the loop only.
 */
final class Confirmations {
  /** Beyond this the oldest is never given, and its operator is told to repeat the order. */
  private static final int WAITING_MAX = 256;

  private final Ownership ownership;
  private final ArrayDeque<Waiter> waiting = new ArrayDeque<>(0);

  private record Waiter(long position, Runnable saved) {}

  Confirmations(Ownership ownership) {
    this.ownership = ownership;
  }

  /** Runs a task once all that has been logged so far is committed. */
  void await(Runnable saved) {
    if (waiting.size() == WAITING_MAX) {
      waiting.remove();
    }
    // An order that changed nothing needs an entry too: a successor may have changed the object.
    waiting.add(new Waiter(ownership.append(new Changes().toBytes()), saved));
  }

  void advanced() {
    while (!waiting.isEmpty() && waiting.element().position <= ownership.committed()) {
      waiting.remove().saved.run();
    }
  }

  /** G4: confirms nothing more. */
  void fence() {
    waiting.clear();
  }
}
