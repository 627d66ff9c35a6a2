package dev.holdfast.simulator.engine;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.cluster.Fate;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.log.Changes;
import java.util.ArrayDeque;

/** An ownership with no replicas, whose entries are committed and applied when it is told so. */
final class MemoryLog implements Ownership {
  private final Peer owner;
  private final long epoch;
  private final ArrayDeque<byte[]> unapplied = new ArrayDeque<>();
  private long loggedBytes;
  private long appended;
  private long committed;
  private long applied;
  private long askedRound;
  private long confirmedRound;

  MemoryLog(Peer owner, long epoch) {
    this.owner = owner;
    this.epoch = epoch;
  }

  /** Commits every entry, and confirms every round. */
  void acknowledge() {
    committed = appended;
    confirmedRound = askedRound;
  }

  void applyTo(MemoryStore store) {
    for (; applied < committed; applied++) {
      Changes.read(unapplied.remove(), store);
    }
  }

  long entries() {
    return appended;
  }

  long loggedBytes() {
    return loggedBytes;
  }

  @Override
  public int shard() {
    return 0;
  }

  @Override
  public long epoch() {
    return epoch;
  }

  @Override
  public Peer owner() {
    return owner;
  }

  @Override
  public Fate fateOf(Peer earlierOwner) {
    return Fate.UNKNOWN;
  }

  @Override
  public long append(byte[] changes) {
    unapplied.add(changes);
    loggedBytes += changes.length;
    return ++appended;
  }

  @Override
  public long appendLingering(byte[] changes) {
    return append(changes);
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public boolean hasRoomForNewWrites() {
    return true;
  }

  @Override
  public boolean isAtStandstill() {
    return false;
  }

  @Override
  public boolean isPaused() {
    return false;
  }

  @Override
  public long committed() {
    return committed;
  }

  @Override
  public long applied() {
    return applied;
  }

  @Override
  public long nextRound() {
    return ++askedRound;
  }

  @Override
  public long confirmedRound() {
    return confirmedRound;
  }

  @Override
  public boolean isFollowedByAll() {
    return true;
  }
}
