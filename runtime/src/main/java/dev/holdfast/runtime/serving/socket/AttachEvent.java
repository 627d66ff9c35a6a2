package dev.holdfast.runtime.serving.socket;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.ExternalEvent;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.Refusal;
import java.util.List;

/** Begins a new stream to a session, with the stored deliveries that the session has missed. */
record AttachEvent(ShardSockets shard, OwnerSession session, InputBatch batch)
    implements ExternalEvent {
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
    Missed missed;
    if (stored == null) {
      // The batch may be a late one, from before a birth that has since ended.
      var unborn = new Delivery(0, List.of(new Directive.Born(session.id, 0)));
      missed = new Missed(0, List.of(unborn), summary.last(), true);
    } else {
      long trimmed = stored.hasEnded() ? 0 : summary.trimmed();
      long passed = Math.max(trimmed, Math.max(batch.delivered(), stored.birth() - 1));
      missed = Missed.orGiveUp(turn, shard, session, stored, passed);
    }
    if (missed != null) {
      shard.emit(turn, new Release.Attach(turn.address(), session, batch.node(), missed));
      session.stream.willBegin(missed);
    }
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
}
