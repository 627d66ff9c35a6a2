package dev.holdfast.runtime.object.containment;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.Refusal;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Takes back what is held by turns that have outlasted a request's deadline, once other objects
 * need it. Their senders have been told to try again by then. For the loop only.
 *
 * <p>Such a turn may be correct and only slow. So the oldest are always left to finish, and no turn
 * is given up while little is held, or if it is a timer's or an answer's and its place is not lent.
 */
final class OverdueTurns {
  /** Large requests share half of the node's room, and overdue ones may keep half of that. */
  private static final int PARTS_OF_ROOM = 4;

  private final Limits limits;
  private long reviewedAtNanos;

  private record Overdue(Supervisor supervisor, long forNanos) {}

  OverdueTurns(Limits limits) {
    this.limits = limits;
  }

  void review(Collection<Supervisor> busy, boolean workersSpin, long nowNanos) {
    if (Math.abs(nowNanos - reviewedAtNanos) < limits.burstNanos()) {
      return;
    }
    reviewedAtNanos = nowNanos;
    long keptBytes = 0;
    int keptTurns = 0;
    for (Supervisor supervisor : oldestFirst(busy)) {
      supervisor.object.refuseOlderThan(nowNanos - limits.deadlineNanos(), Refusal.OVERLOADED);
      Supervised.Work turn = supervisor.object.currentWork();
      long bytes = turn == null ? 0 : turn.weightBytes();
      if (bytes == 0) {
        if (supervisor.object.hasLentPlace()) {
          supervisor.quarantine.suspendBriefly(supervisor.object.address());
        }
        continue;
      }
      boolean shutsRoute = keptTurns + 1 >= Bulkhead.TURNS_WHILE_SPINNING_MAX && workersSpin;
      boolean fillsRoom =
          keptTurns > 0 && keptBytes + bytes > limits.nodeWaitingBytes() / PARTS_OF_ROOM;
      if (shutsRoute || fillsRoom) {
        supervisor.quarantine.suspendBriefly(supervisor.object.address());
      } else {
        keptBytes += bytes;
        keptTurns++;
      }
    }
  }

  private List<Supervisor> oldestFirst(Collection<Supervisor> busy) {
    return busy.stream()
        .flatMap(it ->
            it.stuckFor(limits.deadlineNanos()).map(as -> new Overdue(it, as.nanos())).stream())
        .sorted(Comparator.comparingLong(Overdue::forNanos).reversed())
        .map(Overdue::supervisor)
        .toList();
  }
}
