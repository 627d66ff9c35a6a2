package dev.holdfast.replication.shard;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.copy.ReplicaLog;
import dev.holdfast.replication.log.ShardLog;

/**
 * One member's way from the start of its snapshot until it has caught up. The entries after the
 * snapshot wait for it on disk, beyond the node's usual bound, so one snapshot is enough however
 * long it takes and however hot the shard is.
 *
 * <p>A member that takes rows and entries more slowly than the shard writes can never catch up. If
 * that is a newcomer, the shard's writes are throttled to a third of its pace. A voter is left
 * behind instead, or one bad disk could slow a sound majority, and repair then replaces it.
 */
final class Seeding {
  /** A member whose link is open may make no progress for this many grace periods. */
  private static final int LINKED_GRACES = 20;

  /** Writes wait no longer than this many silences for a newcomer that takes nothing. */
  private static final int THROTTLE_SILENCES = 5;

  /** Writes keep to a slow newcomer's pace for no more than this many silences of its install. */
  private static final int INSTALL_SILENCES = 100;

  private static final int TAKEN_PER_WRITTEN = 3;

  /** After so many, the entries that memory alone can keep would outlast any snapshot. */
  private static final int SETBACKS_MAX = 12;

  private final Host host;
  private final Settings settings;
  private final ShardLog log;
  private final NodeId node;
  private final long firstBase;
  private final int setbacks;
  private long progressAt;

  // Weights of entries, as of the last tick.
  private long written;
  private long backlog;
  private long backlogMax;

  /** The size of the snapshot's rows that have been confirmed since the last tick. */
  private long confirmedBytes;

  // The member's pace: how much it has taken, in how many ticks.
  private long takenBytes;
  private long takingTicks = 1;

  /** How much more the shard has lately written than the member has taken. */
  private long leadBytes;

  private Phase phase = Phase.WAITING;
  private boolean isThrottling;
  private long allowanceBytes;

  /** What the member is doing. */
  enum Phase {
    /** It has been sent nothing to take, so this time says nothing of its pace. */
    WAITING,
    TAKING,
    INSTALLING
  }

  /**
   * {@code setbacks} says how often the member's entries were lost before it got to them, as on a
   * disk with little room. The same pace would have the same end, so after one the member waits for
   * no credit, and each further one leaves the shard a third as many writes, unless the member is a
   * voter that it has outrun.
   */
  Seeding(Replica replica, NodeId node, int setbacks) {
    this.host = replica.host;
    this.settings = host.settings;
    this.log = replica.copy.log();
    this.node = node;
    this.setbacks = setbacks;
    firstBase = log.base().position();
    progressAt = host.now();
    written = log.totalWeight();
    backlog = log.weight(replica.copy.applying(), log.end());
  }

  /** The member has confirmed some entries, or so many bytes of rows. */
  void onProgress(long rowBytes) {
    progressAt = host.now();
    confirmedBytes += rowBytes;
  }

  /** From now on the member takes entries, and how fast it took rows says little about that. */
  void onInstalled() {
    leadBytes = 0;
  }

  /** {@code newBacklog} is the weight of the entries that the member has yet to take. */
  void tick(Phase newPhase, long newBacklog, boolean mayThrottle) {
    long newlyWritten = log.totalWeight() - written;
    long newlyTaken = confirmedBytes + newlyWritten + backlog - newBacklog;
    phase = newPhase;
    written += newlyWritten;
    backlog = newBacklog;
    backlogMax = Math.max(backlogMax, backlog);
    confirmedBytes = 0;

    switch (phase) {
      case WAITING -> progressAt = host.now();
      case TAKING -> {
        takenBytes += newlyTaken;
        takingTicks++;
        leadBytes = Math.max(0, leadBytes + newlyWritten - newlyTaken);
      }
      case INSTALLING -> newlyTaken = Math.ceilDiv(takenBytes, takingTicks);
    }
    long earned =
        Math.ceilDiv(
                newlyTaken,
                Math.powExact(TAKEN_PER_WRITTEN, Math.clamp(setbacks - 1, 1, SETBACKS_MAX)))
            - newlyWritten;
    allowanceBytes = setsPace() ? Math.min(allowanceBytes + earned, settings.windowBytes()) : 0;
    // A member that has hung loses ground too, but nothing would be gained by waiting for it.
    isThrottling =
        mayThrottle
            && (isThrottling
                || (newlyTaken > 0 && (setbacks > 1 || isLosingGround()) && phase == Phase.TAKING));
  }

  /** Whether the member has been stuck for so long that nothing should be kept for it. */
  boolean isStuck() {
    int graces = host.liveness.isLinked(node) ? LINKED_GRACES : 1;
    return host.hasPassed(graces * settings.repairGraceNanos(), progressAt);
  }

  long takenBytes() {
    return takenBytes;
  }

  /** Whether the entries after a position were there when this began, and are not now. */
  boolean hasLostEntriesAfter(long position) {
    return firstBase <= position && position < log.base().position();
  }

  /** Whether most of the member's backlog is ground that it has lost. */
  boolean isLeftBehind() {
    return isLosingGround() && leadBytes > backlog / 2;
  }

  /** Whether it was the member's pace, more than the size of its snapshot, that kept it behind. */
  boolean wasOutrun() {
    return leadBytes > backlogMax / 2;
  }

  /** Whether the shard's writes are throttled for this member. */
  boolean setsPace() {
    int silences = phase == Phase.INSTALLING ? INSTALL_SILENCES : THROTTLE_SILENCES;
    return isThrottling
        && phase != Phase.WAITING
        && host.liveness.isLinked(node)
        && !host.hasPassed(silences * settings.silenceNanos(), progressAt);
  }

  /** Whether the member is too slow to spare any time for the pace of repair. */
  boolean isUrgent() {
    return isThrottling || setbacks > 0;
  }

  /** How much more the shard may write for now. */
  long writableBytes() {
    return setsPace() ? allowanceBytes : ReplicaLog.NO_LIMIT;
  }

  /** Whether the shard has outrun the member by more than a node retains. */
  boolean isLosingGround() {
    return leadBytes > settings.retainedBytesMax() + AppendStream.catchUpWindowBytes(settings);
  }
}
