package dev.holdfast.replication;

/** Whatever serves a shard during an {@link Ownership}. */
public interface OwnershipListener {
  /** The committed position, the applied position or the confirmed round has moved. */
  void advanced();

  /** How many requests that were taken on are unanswered, and would be repeated after a fence. */
  int requestsInHand();

  /** How many requests have been taken on in this ownership, those in hand included. */
  long requestsTaken();

  /** Whether a restore is loading the shard. Another owner would have to be sent all again. */
  boolean isLoading();

  /** Nothing came of a pause, and the ownership goes on. */
  void resumed();

  /** G4: the ownership is over for good. What was not yet committed may or may not survive. */
  void fenced();

  /** Makes the listener for each ownership. */
  interface Factory {
    /** Called once the barrier is committed (T4), and the store holds every entry before it. */
    OwnershipListener open(Ownership ownership);
  }
}
