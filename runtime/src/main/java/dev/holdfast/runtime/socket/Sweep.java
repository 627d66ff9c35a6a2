package dev.holdfast.runtime.socket;

import dev.holdfast.api.Timers;
import dev.holdfast.runtime.socket.SocketRows.Session;
import dev.holdfast.runtime.socket.SocketRows.Summary;
import dev.holdfast.runtime.turn.Turn;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * The timer that an object has while it has sessions. It closes the sockets of nodes that have gone
 * silent, and deletes the deliveries that all the others have acknowledged.
 */
record Sweep(Turn turn, ShardSockets shard, Timers timers) {
  /** No socket has this id. */
  static final String TIMER = "sweep";

  private static final Duration PERIOD = Duration.ofSeconds(5);

  /** Two sweeps this far apart must find a session so long silent, so one pause here ends none. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** What one turn deletes, of sockets and again of deliveries. */
  private static final int ROWS_MAX = 256;

  static void schedule(Timers timers) {
    timers.set(TIMER, PERIOD, List.of());
  }

  void run(long nowNanos) {
    var rows = new SocketRows(turn.state());
    Summary before = rows.summary();
    long acknowledged = before.last();
    int sessions = 0;
    int room = ROWS_MAX;
    for (Session session : rows.sessions()) {
      OwnerSession known = shard.sessionOf(turn.address(), session.id());
      if (session.isLiveIn(shard.timeline()) && !hasGone(known, nowNanos)) {
        acknowledged = Math.min(acknowledged, Math.max(known.delivered, session.birth() - 1));
        sessions++;
        continue;
      }
      List<SocketId> sockets = room == 0 ? List.of() : rows.socketsOf(session.id(), room);
      sockets.forEach(SocketTurn.of(turn, shard)::forget);
      room -= sockets.size();
      if (room > 0) {
        rows.remove(session);
      } else {
        rows.put(session.ended());
        sessions++;
      }
    }
    long trimmed = Math.clamp(acknowledged, before.trimmed(), before.trimmed() + ROWS_MAX);
    LongStream.rangeClosed(before.trimmed() + 1, trimmed).forEach(rows::removeDelivery);
    rows.put(new Summary(before.family(), sessions, trimmed, before.last()));
    if (room == 0 || trimmed < acknowledged) {
      timers.set(TIMER, Duration.ofMillis(1), List.of());
    } else if (sessions > 0) {
      schedule(timers);
    }
  }

  private static boolean hasGone(OwnerSession session, long nowNanos) {
    long heardAtNanos = session.heardAtNanos;
    Long suspectedAtNanos = session.suspectedAtNanos;
    if (suspectedAtNanos != null && heardAtNanos - suspectedAtNanos < 0) {
      return nowNanos - suspectedAtNanos >= SILENCE_NANOS;
    }
    session.suspectedAtNanos =
        nowNanos - heardAtNanos >= SILENCE_NANOS ? Long.valueOf(nowNanos) : null;
    return false;
  }
}
