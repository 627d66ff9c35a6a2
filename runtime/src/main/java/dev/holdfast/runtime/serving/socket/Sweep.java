package dev.holdfast.runtime.serving.socket;

import dev.holdfast.api.Timers;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.serving.socket.SocketRows.Session;
import dev.holdfast.runtime.serving.socket.SocketRows.Summary;
import dev.holdfast.runtime.work.timer.ShardTimers;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Closes the sockets of an object's silent sessions, and deletes the deliveries that all the others
 * have acknowledged. A timer runs it while there are deliveries, and a {@link SilenceEvent} when a
 * session falls silent, so an idle object writes next to nothing.
 *
 * @param byTimer whether the timer runs it. A deleted object has none, and must get none for its
 *     ended sessions, or it would be listed again.
 */
record Sweep(Turn turn, ShardSockets shard, Timers timers, boolean byTimer) {
  /** No socket has this id. */
  static final String TIMER = "sweep";

  private static final Duration PERIOD = Duration.ofSeconds(5);

  /** An idle object keeps its timer, because a new owner finds it by the timer's wake row. */
  private static final Duration IDLE_PERIOD = Duration.ofMinutes(15);

  /** What one turn deletes, of sockets and again of deliveries. */
  private static final int ROWS_MAX = 256;

  /** For a turn that stores a delivery. E7: a sweep does not wait for a clock that was set back. */
  static void schedule(Turn turn, Summary before) {
    if (before.trimmed() == before.last()
        || ShardTimers.isSetBeyond(turn, before.family(), TIMER, PERIOD.multipliedBy(2))) {
      ShardTimers.family(turn, before.family()).set(TIMER, PERIOD, List.of());
    }
  }

  void run() {
    var rows = new SocketRows(turn.state());
    Summary before = rows.summary();
    long acknowledged = before.last();
    int sessions = 0;
    int room = ROWS_MAX;
    long second = shard.sessions().second();
    boolean keepsEnded = false;
    boolean needsTimer = byTimer;
    List<Session> all = rows.sessions();
    for (Session session : all) {
      OwnerSession known = shard.sessions().stored(turn.address(), session);
      needsTimer |= !session.hasEnded();
      if (session.isOwedDeliveriesIn(shard.timeline()) && !known.silence.isTooLongAt(second)) {
        keepsEnded |= session.hasEnded();
        acknowledged = Math.min(acknowledged, Math.max(known.delivered, session.birth() - 1));
        sessions++;
        continue;
      }
      shard.emit(turn, new Release.Detach(turn.address(), known));
      List<SocketId> sockets = room == 0 ? List.of() : rows.socketsOf(session.id(), room);
      sockets.forEach(SocketTurn.of(turn, shard)::forget);
      room -= sockets.size();
      if (room > 0 && shard.sessions().mayForget(known)) {
        rows.remove(session);
      } else {
        rows.put(session.givenUp());
        keepsEnded = true;
        sessions++;
      }
    }
    if (!keepsEnded) {
      rows.setHasRemains(false);
    }
    long removed =
        all.stream().anyMatch(Session::hasEnded) ? rows.lastRemovedDelivery() : before.trimmed();
    long trimmed = trim(rows, removed, acknowledged, before.last());
    rows.put(
        new Summary(
            before.family(), sessions, needsTimer ? trimmed : before.last(), before.last()));
    if (room == 0 || (needsTimer && trimmed < acknowledged)) {
      timers.set(TIMER, Duration.ofMillis(1), List.of());
    } else if (sessions == 0) {
      timers.cancel(TIMER);
    } else if (needsTimer) {
      timers.set(TIMER, trimmed < before.last() ? PERIOD : IDLE_PERIOD, List.of());
    }
  }

  /** Deletes deliveries that nobody needs, and returns the number of the last that is gone. */
  private long trim(SocketRows rows, long removed, long acknowledged, long last) {
    long trimmed = Math.clamp(acknowledged, removed, removed + ROWS_MAX);
    if (!byTimer && trimmed < acknowledged && acknowledged == last) {
      rows.removeAllDeliveries();
      return acknowledged;
    }
    LongStream.rangeClosed(removed + 1, trimmed).forEach(rows::removeDelivery);
    return trimmed;
  }
}
