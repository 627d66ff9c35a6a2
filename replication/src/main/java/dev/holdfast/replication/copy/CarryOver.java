package dev.holdfast.replication.copy;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Copies undecided entries forward for a checkpoint, one window for each sync, so that memory need
 * not hold them all. It is of no use if a copy changes before its turn is over: a restart from that
 * checkpoint would meet the change ahead of the entries that it follows, and take those for lost.
 */
final class CarryOver {
  enum State {
    UNFINISHED,
    FINISHED,
    /** What has been written only repeats what the log had, and does no harm. */
    OVERTAKEN
  }

  private record Waiting(ReplicaLog copy, long revision) {}

  private final GroupCommit groupCommit;
  private final long windowBytes;
  private final ArrayDeque<Waiting> left = new ArrayDeque<>();

  /** How far the first of those that are left has been written. */
  private long reached;

  /** All that the copies hold must have been written before the checkpoint's offset. */
  CarryOver(GroupCommit groupCommit, long windowBytes, List<ReplicaLog> copies) {
    this.groupCommit = groupCommit;
    this.windowBytes = windowBytes;
    copies.forEach(copy -> left.add(new Waiting(copy, copy.revision())));
  }

  State writeWindow() {
    if (left.stream().anyMatch(it -> it.copy.revision() != it.revision)) {
      return State.OVERTAKEN;
    }
    long windowEnd = groupCommit.here().offset() + windowBytes;
    for (; !left.isEmpty(); left.remove()) {
      ReplicaLog copy = left.element().copy;
      reached = Math.max(reached, copy.applying());
      while (reached < copy.log().end()) {
        if (groupCommit.here().offset() >= windowEnd) {
          return State.UNFINISHED;
        }
        reached = copy.writeBatchAfter(reached);
      }
      copy.writeTrust(); // Last, so that a log which has lost its end vouches for nothing (D2).
      reached = 0;
    }
    return State.FINISHED;
  }
}
