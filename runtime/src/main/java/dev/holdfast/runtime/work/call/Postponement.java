package dev.holdfast.runtime.work.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.SystemEvent;
import dev.holdfast.runtime.routing.Invocation;
import org.jspecify.annotations.Nullable;

/** A refusal with a {@link RetryAfter}. If its owner cannot save it, the next one is told. */
record Postponement(PendingCall call, Trouble trouble, AnswerHandoff handoff)
    implements SystemEvent {
  /** Until then, the next owner may be of a release that would take it for an answer. */
  static final int FIRST_FORMAT = 7;

  static final String REASON = "the service asked for a pause";

  /** Stands where an answer that is passed on has its lane. */
  private static final String MARK = "";

  private static final byte[] NO_BODY = {};

  /** Returns the event for what an earlier owner has passed on, or null if that is an answer. */
  static @Nullable Event passedOn(Invocation.Answer invocation, AnswerHandoff handoff) {
    var in = new Decoder(invocation.call());
    return in.text().equals(MARK)
        ? new PassedOn(
            in.text(), ItemNumber.decode(in), in.number(), in.number(), invocation, handoff)
        : null;
  }

  @Override
  public void run(Turn turn) {
    CallLane lane = call.caller().laneIn(turn);
    if (lane.awaits(call)) {
      lane.retryLater(call, trouble);
    } else {
      lane.putOff(call.number(), call.stored().series(), trouble.notBeforeMillis());
    }
  }

  @Override
  public void abandoned() {
    if (call.caller().passToHeir(this)) {
      return;
    }
    Encoder out = new Encoder().text(MARK).text(call.caller().lane());
    call.number().encode(out);
    out.number(call.stored().series()).number(trouble.notBeforeMillis());
    handoff.addFrom(
        FIRST_FORMAT, new Invocation.Answer(call.caller().address(), out.toBytes(), NO_BODY));
  }

  private record PassedOn(
      String lane,
      ItemNumber number,
      long series,
      long notBeforeMillis,
      Invocation.Answer invocation,
      AnswerHandoff handoff)
      implements SystemEvent {
    @Override
    public void run(Turn turn) {
      CallLane.of(turn, lane).putOff(number, series, notBeforeMillis);
    }

    @Override
    public void abandoned() {
      handoff.add(invocation);
    }
  }
}
