package dev.holdfast.runtime.serving.socket;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.routing.InvocationEvent;
import dev.holdfast.runtime.routing.Outcome;
import dev.holdfast.runtime.routing.Sender;

/** Follows the inputs of a batch through the mailbox and the gate, and then answers the batch. */
record ReceiptEvent(ShardSockets shard, OwnerSession session, InputBatch batch, Sender done)
    implements InvocationEvent {
  @Override
  public void run(Turn turn) {
    var rows = new SocketRows(turn.state());
    SocketRows.Session stored = rows.session(session.id);
    if (shard.owesStream(batch, stored)) {
      if (stored != null) {
        rows.noteSilence(stored, 0);
      }
      long handled = stored == null ? 0 : stored.handled();
      shard.emit(turn, new Release.Answer(turn.address(), session, handled, done));
    } else {
      shard.emit(turn, new Release.Ended(turn.address(), done));
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    turn.emit(() -> done.accept(new Outcome.Answered(Problems.UNAVAILABLE)));
  }

  @Override
  public void awaitAnotherJar(Turn turn, ApplicationException failure) {
    failed(turn, failure);
  }

  @Override
  public void park(Turn turn, String reason) {
    turn.emit(() -> done.accept(new Outcome.Answered(Problems.STOPPED)));
  }

  /** An overloaded object must still say how far it has come, or its backlog would never shrink. */
  @Override
  public void refused(Refusal reason) {
    done.accept(new Outcome.Answered(session.receipt().toResponse()));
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
