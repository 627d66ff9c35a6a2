package dev.holdfast.runtime.work.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.object.turn.Parts;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.parking.Notice;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.state.Key;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The answer to a call, from its arrival until its turn has passed the gate. */
final class Answer implements Event, Output {
  /** Retries are read a page at a time, with the answers that they keep. */
  private static final int KEPT_BYTES_MAX = 32 << 10;

  /** A larger answer is parked unless its deadline leaves so long to ask for it again. */
  private static final long ASKING_AGAIN_MILLIS = 1_000;

  private final Subject subject;
  private final byte[] body;
  private final AnswerBudget.Share room;
  private final AnswerHandoff handoff;
  private @Nullable UnusableBody unusable;
  private boolean isCounted;

  /** The call that an answer is to. */
  private sealed interface Subject {
    ObjectAddress caller();

    String lane();

    ItemNumber number();

    Label label();
  }

  private record OwnAttempt(PendingCall call) implements Subject {
    @Override
    public ObjectAddress caller() {
      return call.caller().address();
    }

    @Override
    public String lane() {
      return call.caller().lane();
    }

    @Override
    public ItemNumber number() {
      return call.number();
    }

    @Override
    public Label label() {
      return call.label();
    }
  }

  /** Such a call is in doubt already, and its own attempts go on until some answer is handled. */
  private record PassedOn(ObjectAddress caller, String lane, ItemNumber number, Label label)
      implements Subject {}

  private Answer(Subject subject, byte[] body, AnswerBudget.Share room, AnswerHandoff handoff) {
    this.subject = subject;
    this.body = body;
    this.room = room;
    this.handoff = handoff;
  }

  static Answer to(
      PendingCall attempt, byte[] body, AnswerBudget.Share room, AnswerHandoff handoff) {
    return new Answer(new OwnAttempt(attempt), body, room, handoff);
  }

  /** Says why its body is only a stand-in, if it is. */
  Answer because(@Nullable UnusableBody why) {
    unusable = why;
    return this;
  }

  /** Says that no attempt has brought it, so its caller's window does not expect it. */
  Answer unasked() {
    isCounted = true;
    return this;
  }

  static Answer passedOn(
      Invocation.Answer invocation, AnswerBudget.Share room, AnswerHandoff handoff) {
    var in = new Decoder(invocation.call());
    var subject = new PassedOn(invocation.object(), in.text(), ItemNumber.read(in), Label.read(in));
    return new Answer(subject, invocation.body(), room, handoff);
  }

  String destination() {
    return LaneName.parse(subject.lane()).destination();
  }

  @Override
  public void run(Turn turn) {
    ifUnanswered(
        turn,
        (lane, call) -> {
          try {
            lane.answer(call, body);
            withdrawOtherAttempt(turn, call);
          } catch (UnreadableAnswerException why) {
            onUnreadable(turn, lane, call, why);
          }
        });
  }

  @Override
  public void listParts(int depth, Parts parts) {
    if (depth == 0) {
      parts.add(subject).add(body);
    } else if (subject instanceof OwnAttempt(PendingCall call)) {
      switch (depth) {
        case 1 -> parts.add(call);
        case 2 -> parts.add(call.stored()).add(call.number()).add(call.likelyRow());
        case 3 -> parts.add(call.stored().content()).add(call.timer);
        default -> parts.add(call.stored().content().request());
      }
    }
  }

  @Override
  public @Nullable Key likelyRow() {
    return subject instanceof OwnAttempt(PendingCall call) ? call.likelyRow() : null;
  }

  @Override
  public long likelyTimer() {
    return subject instanceof OwnAttempt(PendingCall call) ? call.likelyTimer() : 0;
  }

  @Override
  public boolean canWait() {
    return true;
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    ifUnanswered(
        turn,
        (lane, call) -> {
          Trouble trouble = Trouble.of(call.entry()).afterUnhandledAnswer(1, 0);
          if (trouble.thrown() >= Notice.Kind.ANSWER.throwsUntilParked()) {
            giveUp(turn, lane, call, failure.getMessage());
          } else {
            handleLater(turn, lane, call, trouble, failure.getMessage());
          }
        });
  }

  @Override
  public Label label() {
    return subject.label();
  }

  @Override
  public void park(Turn turn, String reason) {
    ifUnanswered(turn, (lane, call) -> giveUp(turn, lane, call, reason));
  }

  @Override
  public void postpone(Turn turn) {
    ifUnanswered(
        turn,
        (lane, call) -> {
          Trouble trouble = Trouble.of(call.entry()).afterUnhandledAnswer(0, 0);
          handleLater(turn, lane, call, trouble, "It had to wait, and its call has a deadline.");
        });
  }

  /** G4: no turn of this activation's will count, so the next one gets the answer. */
  @Override
  public void abandoned() {
    if (subject instanceof OwnAttempt own && own.call.caller().passToHeir(this)) {
      return;
    }
    room.release();
    Encoder call = new Encoder().text(subject.lane()).raw(subject.number().toKey().bytes());
    handoff.add(new Invocation.Answer(subject.caller(), label().write(call).toBytes(), body));
  }

  @Override
  public void release() {
    room.release();
  }

  private void ifUnanswered(Turn turn, BiConsumer<CallLane, PendingCall> action) {
    PendingCall attempt = subject instanceof OwnAttempt own ? own.call : null;
    if (attempt != null && !isCounted) {
      isCounted = true;
      attempt.caller().window().onHandled();
    }
    CallLane lane =
        attempt != null ? attempt.caller().laneIn(turn) : CallLane.of(turn, subject.lane());
    PendingCall call =
        attempt != null && lane.awaits(attempt)
            ? attempt
            : lane.rows().findUnanswered(subject.number());
    if (call != null && counts(lane, call)) {
      action.accept(lane, call);
    }
    if (body.length > CallTransport.UNCHARGED_BYTES) {
      turn.emit(this);
    }
  }

  /** Any attempt's answer counts, but only the present owner can tell that none has come. */
  private boolean counts(CallLane lane, PendingCall call) {
    return CallResults.isExpiry(call.stored(), body)
        ? isTo(call) && !lane.waitsOutOtherAttempts(call)
        : isTo(call) || call.label().equals(label());
  }

  private void onUnreadable(
      Turn turn, CallLane lane, PendingCall call, UnreadableAnswerException why) {
    Trouble trouble = Trouble.of(call.entry()).afterUnhandledAnswer(0, unusable != null ? 1 : 0);
    if (unusable != null && unusable.parks(call.stored(), trouble.unusable())) {
      giveUp(turn, lane, call, "A retry sends the call again, since " + unusable.words() + ".");
    } else {
      String words = unusable != null ? unusable.words() : why.getMessage();
      lane.dispatcher().reportUnreadable(call, words);
      String failure = unusable != null ? unusable.words() : "the answer cannot be read: " + words;
      leaveOpen(lane, call, trouble.after(failure, 0));
    }
  }

  /** An answer may not be asked for again after a deadline, so it is kept, or parked if large. */
  private void handleLater(
      Turn turn, CallLane lane, PendingCall call, Trouble trouble, String reason) {
    long deadlineMillis = call.stored().deadlineMillis();
    if (deadlineMillis == CallOptions.NO_DEADLINE || unusable != null) {
      leaveOpen(lane, call, trouble);
    } else if (body.length <= KEPT_BYTES_MAX && !isTo(call)) {
      lane.supersede(call, trouble.keeping(body));
    } else if (body.length <= KEPT_BYTES_MAX) {
      leaveOpen(lane, call, trouble.keeping(body));
    } else if (deadlineMillis - turn.wallMillis() > ASKING_AGAIN_MILLIS) {
      leaveOpen(lane, call, trouble);
    } else {
      giveUp(turn, lane, call, reason);
    }
  }

  private void giveUp(Turn turn, CallLane lane, PendingCall call, String reason) {
    if (lane.park(call, body, reason)) {
      withdrawOtherAttempt(turn, call);
    } else {
      leaveOpen(lane, call, Trouble.of(call.entry()).afterUnhandledAnswer(0, 0));
    }
  }

  private void leaveOpen(CallLane lane, PendingCall call, Trouble trouble) {
    if (subject instanceof OwnAttempt own) {
      lane.doubt(own.call, Doubt.UNHANDLED);
    }
    if (isTo(call)) {
      lane.retryLater(call, trouble);
    }
  }

  private void withdrawOtherAttempt(Turn turn, PendingCall call) {
    if (!isTo(call)) {
      turn.emit(call::withdraw);
    }
  }

  private boolean isTo(PendingCall attempt) {
    return subject instanceof OwnAttempt own && own.call == attempt;
  }
}
