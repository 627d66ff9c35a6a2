package dev.holdfast.replication;

/** Whatever serves a shard during an {@link Ownership}. */
public interface OwnershipListener {
  /** The durable position, the folded position or the confirmed round has moved. */
  void advanced();

  /** Whether some request that was taken on is unanswered, and would be repeated after a fence. */
  boolean hasWorkInHand();

  /** Nothing came of a handover, and the tenure goes on. */
  void resumed();

  /** G4: the tenure is over for good. What was not yet durable may or may not survive. */
  void fenced();

  /** Makes the tenant for each tenure. */
  interface Factory {
    /** Called once the barrier is durable (T4), and the store holds every entry before it. */
    OwnershipListener open(Ownership tenure);
  }
}
