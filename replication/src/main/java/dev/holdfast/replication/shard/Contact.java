package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.message.Message;

/**
 * What an owner knows of one copy in one run of a member. None of it carries over to the next run,
 * which may have come back with less than it acknowledged (D1).
 */
final class Contact {
  final ReplicaId disk;
  final Message.Addressee addressee;

  /** Where the owner's log ended when it first heard from this run (D3). */
  final long trustAt;

  final Recency recency;

  /** The member has synced the owner's log up to here. It never goes back. */
  long acknowledged;

  long echoedRound;
  long echoedMark;
  long savedVersion;
  boolean trusted;

  /** Whether it has had its one try at a snapshot from a donor. */
  boolean hasTriedDonor;

  /** Whether it has proved slower than the shard's writes, and has not caught up since. */
  boolean isLeftBehind;

  /** See {@link Seeding}. */
  int setbacks;

  /** Whether it was a newcomer at the first of them. It can gain trust before it has caught up. */
  boolean wasNewcomer;

  Contact(Peer peer, long incarnation, long trustAt, long now) {
    this.disk = peer.replica();
    this.addressee = new Message.Addressee(peer.run(), incarnation);
    this.trustAt = trustAt;
    recency = new Recency(trustAt, now);
  }
}
