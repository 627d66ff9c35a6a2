package dev.holdfast.replication;

/** Whatever serves a shard during an {@link Ownership}. */
public interface OwnershipListener {
  /** The durable position, the folded position or the confirmed round has moved. */
  void advanced();

  /** How many requests that were taken on are unanswered, and would be repeated after a fence. */
  int requestsInHand();

  /** Nothing came of a pause, and the tenure goes on. */
  void resumed();

  /** G4: the tenure is over for good. What was not yet durable may or may not survive. */
  void fenced();

  /** Makes the tenant for each tenure. */
  interface Factory {
    /** Called once the barrier is durable (T4), and the store holds every entry before it. */
    OwnershipListener open(Ownership tenure);
  }
}
