package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;

/**
 * Times how long an owner's entries and rounds wait for a majority, and tells the voters while that
 * is too long. They cannot see it themselves: heartbeats on a slow link are late, but keep coming.
 *
 * <p>An owner is slow once every wait has been longer than a silence for five silences. One wait of
 * that length would be a late sign, since a queue that grows slowly takes long to get there.
 */
final class Lag {
  private static final int SLOW_SILENCES = 5;

  private final Replica replica;
  private final Host host;
  private final Owner owner;
  private final ProgressTracker tracker;

  private long timedPosition;
  private long timedRound;
  private long timedAt;

  /** When a wait last ended within a silence, or was not the owner's fault. */
  private long quickAt;

  private long toldAt;

  Lag(Replica replica, Owner owner, ProgressTracker tracker) {
    this.replica = replica;
    this.host = replica.host;
    this.owner = owner;
    this.tracker = tracker;
    restart();
  }

  /** For when nothing is waiting. */
  void restart() {
    timedAt = host.now();
    quickAt = timedAt;
  }

  /** {@code round} is the last that was sent. */
  void tick(long round) {
    long silenceNanos = host.settings.silenceNanos();
    boolean answered = owner.committed() >= timedPosition && owner.confirmedRound() >= timedRound;
    boolean isLate = host.hasPassed(silenceNanos, timedAt);
    boolean isExcused = isLate && !answered && lacksMajority();
    if (isExcused || (answered && !isLate)) {
      quickAt = host.now();
    }
    if (answered || isExcused) {
      timedPosition = replica.copy.log().end();
      timedRound = round;
      timedAt = host.now();
    } else if (isLate
        && host.hasPassed(SLOW_SILENCES * silenceNanos, quickAt)
        && host.hasPassed(host.settings.retryNanos(), toldAt)) {
      tellTheVoters();
    }
  }

  /** A wait for voters that are away, or are being seeded, is not the owner's fault. */
  private boolean lacksMajority() {
    return !owner.isServing() || !tracker.hasSoundMajority();
  }

  private void tellTheVoters() {
    toldAt = host.now();
    host.onOwnLag();
    for (NodeId elector : replica.record().electors()) {
      if (!host.isSelf(elector)) {
        host.send(elector, new Message.Lagging(replica.shard(), replica.epoch()));
      }
    }
  }
}
