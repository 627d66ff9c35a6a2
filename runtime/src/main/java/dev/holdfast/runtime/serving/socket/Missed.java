package dev.holdfast.runtime.serving.socket;

import dev.holdfast.runtime.object.turn.Turn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One instalment of the stored deliveries that a session has missed: its parts of those after
 * {@code passed}, and up to {@code through}.
 *
 * @param isLast whether the session is owed nothing more but what later turns send
 */
record Missed(long passed, List<Delivery> parts, long through, boolean isLast) {
  private static final int INSTALMENT_BYTES = 32 << 20;
  private static final int PAGE_ROWS = 256;

  /** Returns the next instalment, or gives the session up if it can never have them all. */
  static @Nullable Missed orGiveUp(
      Turn turn, ShardSockets shard, OwnerSession session, SocketRows.Session stored, long passed) {
    var rows = new SocketRows(turn.state());
    Missed missed = read(rows, stored, passed);
    if (missed != null
        && session.gainsGround(rows.summary().last() - missed.through, shard.sessions().second())) {
      return missed;
    }
    rows.put(stored.givenUp());
    shard.emit(turn, new Release.Detach(turn.address(), session));
    return null;
  }

  int weightBytes() {
    return 64 + parts.stream().mapToInt(Delivery::weightBytes).sum();
  }

  private static @Nullable Missed read(SocketRows rows, SocketRows.Session stored, long passed) {
    long last = rows.summary().last();
    var parts = new ArrayList<Delivery>();
    long bytes = 0;
    List<Delivery> page = rows.deliveriesAfter(passed, PAGE_ROWS);
    while (!page.isEmpty()) {
      if (bytes > INSTALMENT_BYTES) {
        return new Missed(passed, parts, parts.getLast().number(), false);
      }
      for (Delivery delivery : page) {
        Delivery part = delivery.partFor(stored.id());
        bytes += part.weightBytes();
        parts.add(part);
        if (part.endsSessions()) {
          return new Missed(passed, parts, last, true);
        }
      }
      page = rows.deliveriesAfter(page.getLast().number(), PAGE_ROWS);
    }
    return stored.hasEnded() ? null : new Missed(passed, parts, last, true);
  }
}
