package dev.holdfast.runtime.socket;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.turn.ExternalEvent;
import dev.holdfast.runtime.turn.Turn;
import java.util.ArrayList;
import java.util.List;

/** Begins a new stream to a session, with the stored deliveries that the session has missed. */
record AttachEvent(ShardSockets shard, OwnerSession session, InputBatch batch)
    implements ExternalEvent {
  /** A session that is further behind is given up, like a slow reader. */
  private static final int REPLAY_BYTES_MAX = 32 << 20;

  private static final int PAGE_ROWS = 256;

  @Override
  public void run(Turn turn) {
    var rows = new SocketRows(turn.state());
    SocketRows.Session stored = rows.session(session.id);
    if (!shard.owesStream(batch, stored)) {
      // What a session that was given up has missed is gone, so a stream would show its sockets a
      // gap.
      return;
    }
    SocketRows.Summary summary = rows.summary();
    var missed = new ArrayList<Delivery>();
    long passed = 0;
    if (stored == null) {
      // The batch may be a late one, from before a birth that has since ended.
      missed.add(new Delivery(0, List.of(new Directive.Born(session.id, 0))));
    } else {
      passed = Math.max(summary.trimmed(), Math.max(batch.delivered(), stored.birth() - 1));
      if (!collect(rows, stored, passed, missed)) {
        rows.put(stored.givenUp());
        shard.emit(turn, new Release.Detach(turn.address(), session));
        return;
      }
    }
    shard.emit(
        turn,
        new Release.Attach(turn.address(), session, batch.node(), passed, missed, summary.last()));
    session.stream.willBegin();
  }

  /** The session's next receipt names no stream, so its node asks again. */
  @Override
  public void failed(Turn turn, ApplicationException failure) {}

  @Override
  public void refused(Refusal reason) {}

  @Override
  public boolean isUrgent() {
    return true;
  }

  @Override
  public boolean isRead() {
    return true;
  }

  @Override
  public int weightBytes() {
    return 256;
  }

  /** Returns whether all that the session is owed after {@code passed} is there, and has fitted. */
  private boolean collect(
      SocketRows rows, SocketRows.Session stored, long passed, List<Delivery> missed) {
    long bytes = 0;
    List<Delivery> page = rows.deliveriesAfter(passed, PAGE_ROWS);
    while (!page.isEmpty() && bytes <= REPLAY_BYTES_MAX) {
      for (Delivery delivery : page) {
        Delivery part = delivery.partFor(session.id);
        bytes += part.weightBytes();
        missed.add(part);
        if (part.endsSessions()) {
          return true;
        }
      }
      page = rows.deliveriesAfter(page.getLast().number(), PAGE_ROWS);
    }
    return page.isEmpty() && !stored.hasEnded();
  }
}
