package dev.holdfast.replication;

import dev.holdfast.replication.cluster.Fate;
import dev.holdfast.replication.cluster.Peer;
import java.util.Optional;

/**
 * One node's ownership of one shard for one epoch: all that the runtime needs to write and to gate.
 * Use it only on the loop, and not at all once its {@link OwnershipListener} has been fenced.
 */
public interface Ownership {
  /** No entry is larger. */
  int ENTRY_BYTES_MAX = 4 << 20;

  /** A6: an owner that has not heard of its successor starts no call once that is so old. */
  long FORMER_OWNER_NANOS_MAX = 3_600_000_000L;

  int shard();

  long epoch();

  /** The run that holds this ownership. */
  Peer owner();

  /** What this node has heard of the end of an earlier owner. No gate may depend on it. */
  Fate fateOf(Peer earlierOwner);

  /**
   * Adds an entry to the shard's log, to be shipped at the next flush. It never refuses: ask {@link
   * #hasRoom} before running the turn.
   *
   * @param changes encoded {@code Changes}
   * @return the entry's position
   */
  long append(byte[] changes);

  /**
   * As {@link #append}, for an entry that nobody is waiting for. It may stay behind for some tens
   * of milliseconds, to share the packets and syncs of the shard's next entry or round.
   */
  long appendLingering(byte[] changes);

  /** False while so much awaits a majority or the store that new turns should be refused. */
  boolean hasRoom();

  /**
   * As {@link #hasRoom}, for writes that can be refused. While the shard waits for a replica they
   * stop first, and leave a reserve to reads and to what is owed, such as timers.
   */
  boolean hasRoomForNewWrites();

  /** True while something has long waited for a majority in vain. It may yet get one. */
  boolean isAtStandstill();

  /**
   * True while the shard is leaving this node. New requests should wait elsewhere, and all that was
   * taken on goes on as usual. The pause ends in a fence, or in {@link OwnershipListener#resumed}.
   */
  boolean isPaused();

  /** G2: every entry up to this position is synced on a majority, in this epoch. */
  long committed();

  /** Every entry up to this position is committed, and visible in the store. */
  long applied();

  /** G3: asks for a round that has not been sent yet, and returns its number. */
  long nextRound();

  /** G3: a majority has confirmed the epoch in this round, which vouches for all before it. */
  long confirmedRound();

  /**
   * True once every node that was a member as this ownership began has acknowledged it. None of
   * them then believes itself the owner, and no earlier member can still start a call.
   */
  boolean isFollowedByAll();

  /** The log itself, for a continuous backup, unless it is of a kind that cannot have one. */
  default Optional<OwnedLog> log() {
    return Optional.empty();
  }
}
