package dev.holdfast.runtime.call;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.index.Row;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.turn.Event;
import dev.holdfast.runtime.turn.Label;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;

/** A call in memory: waiting for an attempt, under way, or waiting for its caller's turn. */
final class PendingCall extends Row {
  private static final int FAILURES_UNTIL_STUCK = 4;
  private static final int THROWS_UNTIL_PARKED = 4;

  private final CallOutbox outbox;
  private final ObjectHost host;
  private final StoredCall call;
  private int failures;

  /** How often the handler has thrown. Only the caller's turns use it. */
  private int thrown;

  PendingCall(CallOutbox outbox, Key key, byte[] value, StoredCall call) {
    super(key, value);
    this.outbox = outbox;
    host = outbox.host();
    this.call = call;
  }

  @Override
  protected void loaded() {
    outbox.dispatcher().add(this);
  }

  @Override
  protected boolean isStuck() {
    return failures >= FAILURES_UNTIL_STUCK || host.isStuck(call.caller());
  }

  /** Returns whether this node still has a reason to send the call. */
  boolean isWanted() {
    return !isGone() && !host.isFenced();
  }

  /**
   * An answer that could not be handled would only pile up in the mailbox or in the log. But a
   * stuck caller's calls may be all that there is to find out with that a failing service has
   * recovered.
   */
  boolean canBeAnswered() {
    return host.tenure().hasRoom()
        && (outbox.dispatcher().isFailing() || !host.isStuck(call.caller()));
  }

  ObjectAddress caller() {
    return call.caller();
  }

  Attempt attempt(Destination destination) {
    return new Attempt(
        destination, call.path(), call.idempotencyKey(), call.content().json(), call.trace());
  }

  void retry() {
    outbox.dispatcher().addAfterBackoff(this, ++failures);
  }

  void answered(byte[] answer) {
    if (!host.isFenced()) {
      host.deliver(call.caller(), new Answer(answer));
    }
  }

  private final class Answer implements Event {
    private final byte[] body;

    Answer(byte[] body) {
      this.body = body;
    }

    @Override
    public void run(Turn turn) {
      try {
        outbox.answer(turn, key(), call, body);
      } catch (UnreadableAnswerException e) {
        turn.emit(() -> outbox.dispatcher().onUnreadable(PendingCall.this, e));
      }
    }

    @Override
    public boolean canWait() {
      return true;
    }

    @Override
    public void failed(Turn turn, ApplicationException failure) {
      if (++thrown < THROWS_UNTIL_PARKED) {
        postpone(turn);
      } else {
        park(turn, failure.getMessage());
      }
    }

    @Override
    public Label label() {
      return call.label();
    }

    @Override
    public void park(Turn turn, String reason) {
      if (!ParkedAnswers.fit(call, body)) {
        postpone(turn);
      } else if (outbox.remove(turn, key())) {
        ParkedAnswers.park(turn, call, body, reason);
      }
    }

    @Override
    public void postpone(Turn turn) {
      turn.emit(PendingCall.this::retry);
    }
  }
}
