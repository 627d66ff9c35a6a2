package dev.holdfast.faults.nemesis;

/** A story made of faults. Each starts from full strength, and must end there. */
public enum Episode {
  /** One fault, which is held until the show is served in spite of it. */
  ALONE(7),
  /** Faults on up to three processes and the provider, which come and go at different times. */
  OVERLAP(4),
  /** The owner fails, and then so does someone whom the takeover needs. */
  MID_TAKEOVER(2),
  /** A follower comes back empty, and it or the owner fails while it is being seeded. */
  MID_SNAPSHOT(1),
  /** A follower stays away until it is being replaced, and then another replica fails. */
  MID_REPLICA_CHANGE(1),
  /** The owner is paused and replaced, and wakes where only clients can reach it. */
  ZOMBIE(2),
  /** The same, but it still reaches a follower, with whom it would make a majority. */
  SPLIT_BRAIN(1),
  /** A majority of the show's replicas fails, and the show must be silent. */
  NO_MAJORITY(1),
  /** Of the two replicas that have a write, one is away and the other has forgotten it. */
  AMNESIA(1),
  /** Every node is killed at once, or every machine is rebooted. */
  BLACKOUT(1),
  /** The whole coordinator is down, and owners must go on serving. */
  NO_COORDINATOR(1),
  /** A node comes back with damaged files, and is pushed towards serving from them. */
  DAMAGE(2),
  /** The provider is slow, failing or down, and a new owner inherits the backlog. */
  PROVIDER(1),
  /** A show is shut until all its holds are due, and another owner inherits them. */
  OVERDUE(0),
  /** An account stands still under a stream of tickets, and must catch up while that goes on. */
  STALLED_RECEIVER(0),
  /** The show's replicas are restarted again and again, at times before they have started. */
  RESTARTS(0),
  /** A jar is deployed and rolled back, and a node fails half way through each. */
  DEPLOY(0);

  /** How often it comes up in each round. With 0 it is too long for that, and closes the run. */
  final int weight;

  Episode(int weight) {
    this.weight = weight;
  }

  boolean isClosing() {
    return weight == 0;
  }
}
