package dev.holdfast.runtime.serving.socket;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.ExternalEvent;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.Refusal;

/**
 * Reads the next instalment for a stream that is behind, and has sent all up to {@code passed}. If
 * it cannot, the stream ends, and the session's node asks for another.
 */
record CatchUpEvent(ShardSockets shard, OwnerSession session, long passed)
    implements ExternalEvent {
  @Override
  public void run(Turn turn) {
    SocketRows.Session stored = new SocketRows(turn.state()).session(session.id);
    if (stored == null || !stored.isOwedDeliveriesIn(shard.timeline()) || !session.isBehind()) {
      endStream(turn);
      return;
    }
    Missed missed = Missed.orGiveUp(turn, shard, session, stored, passed);
    if (missed != null) {
      shard.emit(turn, new Release.CatchUp(turn.address(), session, missed));
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    endStream(turn);
  }

  @Override
  public void park(Turn turn, String reason) {
    endStream(turn);
  }

  @Override
  public void postpone(Turn turn) {
    endStream(turn);
  }

  @Override
  public void refused(Refusal reason) {
    abandoned();
  }

  @Override
  public void abandoned() {
    if (session.stream.awaitsAllAfter(passed)) {
      session.stream.end();
    }
  }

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

  private void endStream(Turn turn) {
    turn.emit(this::abandoned);
  }
}
