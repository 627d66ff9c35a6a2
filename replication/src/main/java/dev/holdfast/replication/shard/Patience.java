package dev.holdfast.replication.shard;

/**
 * How long a shard's writes may wait for one member that needs snapshots. Each wait that is in vain
 * doubles the next, so that a slow disk is filled in the end. A respite follows it, so that a bad
 * disk slows the shard for no more than a seventh of the time.
 */
final class Patience {
  /** How often the wait is doubled as snapshots start over, which makes it the full wait. */
  private static final int DOUBLINGS_MAX = 5;

  /** How often the full wait is doubled in its turn. A disk that needs longer is broken. */
  private static final int VAIN_WAITS_MAX = 4;

  /** How many of a newcomer's snapshots may start over before the shard's writes yield to one. */
  private static final int SNAPSHOTS_BEFORE_YIELDING = 2;

  private static final int RESPITE_PER_WAIT = 6;

  private final Host host;

  /** How many have begun since the member was last close behind, or the last respite ended. */
  private int snapshots;

  private int vainWaits;

  /** For so long, writes wait only as for a first snapshot. */
  private long respiteNanos;

  private long respiteSince;

  Patience(Host host) {
    this.host = host;
  }

  void onSnapshot() {
    snapshots += isInRespite() ? 0 : 1;
  }

  void onCloseBehind() {
    snapshots = 0;
    vainWaits = 0;
  }

  void onWaitedInVain() {
    respiteNanos = RESPITE_PER_WAIT * longestNanos();
    respiteSince = host.now();
    snapshots = 0;
    vainWaits = Math.min(vainWaits + 1, VAIN_WAITS_MAX);
  }

  boolean isInRespite() {
    return respiteNanos > 0 && !host.hasPassed(respiteNanos, respiteSince);
  }

  boolean hasWaitedInVain() {
    return vainWaits > 0;
  }

  /** Whether enough has been tried for a newcomer, short of slowing the shard. */
  boolean yieldsToNewcomer() {
    return snapshots > SNAPSHOTS_BEFORE_YIELDING || hasWaitedInVain();
  }

  /** The wait for a member to which writes do not yield. */
  long nanos() {
    return firstNanos() << Math.clamp(snapshots - 1, 0, DOUBLINGS_MAX);
  }

  /** The longest for which writes are ever stopped. */
  long fullNanos() {
    return firstNanos() << DOUBLINGS_MAX;
  }

  /** The longest for which writes are put on a ration. */
  long longestNanos() {
    return fullNanos() << vainWaits;
  }

  private long firstNanos() {
    return SnapshotSender.PATIENCE * host.settings.retryNanos();
  }
}
