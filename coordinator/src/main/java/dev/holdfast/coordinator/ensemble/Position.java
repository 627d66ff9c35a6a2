package dev.holdfast.coordinator.ensemble;

import java.util.Comparator;

/**
 * How far a member's disk has come, in ZooKeeper's terms.
 *
 * @param acceptedEpoch the highest epoch that it has promised to a leader
 * @param currentEpoch the epoch of the last leader whose log it has taken
 * @param zxid its last transaction
 */
record Position(long acceptedEpoch, long currentEpoch, long zxid) {
  /** A disk with nothing usable on it. */
  static final Position NONE = new Position(-1, -1, -1);

  /** The order in which ZooKeeper's own election ranks logs. */
  static final Comparator<Position> BY_LOG =
      Comparator.comparingLong(Position::currentEpoch).thenComparingLong(Position::zxid);

  boolean covers(Position other) {
    return acceptedEpoch >= other.acceptedEpoch && BY_LOG.compare(this, other) >= 0;
  }

  boolean isBeforeAnyWrite() {
    return zxid <= 0;
  }

  Position withAcceptedEpoch(long epoch) {
    return new Position(epoch, currentEpoch, zxid);
  }

  Position withCurrentEpoch(long epoch) {
    return new Position(acceptedEpoch, epoch, zxid);
  }

  Position withZxid(long last) {
    return new Position(acceptedEpoch, currentEpoch, last);
  }
}
