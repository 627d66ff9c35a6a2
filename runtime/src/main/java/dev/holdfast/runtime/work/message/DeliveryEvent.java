package dev.holdfast.runtime.work.message;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.parking.ParkedEvents;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.routing.InvocationEvent;
import dev.holdfast.runtime.routing.Outcome;
import dev.holdfast.runtime.routing.Outcome.Receipt;
import java.util.function.Consumer;

/** A message, at its receiver. The receipt is gated, since the sender forgets what it covers. */
public record DeliveryEvent(
    Invocation.Delivery delivery, ParkedEvents parked, int format, Consumer<Outcome> done)
    implements InvocationEvent {
  @Override
  public void run(Turn turn) {
    if (MessageLane.isResting(turn)) {
      answer(turn, Receipt.OUT_OF_ORDER);
    } else {
      ifNext(turn, inbox -> inbox.accept(delivery.envelope()));
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    if (inboxOf(turn).countFailure(delivery.envelope().number())) {
      park(turn, failure.getMessage());
    } else {
      answer(turn, Receipt.FAILED);
    }
  }

  @Override
  public void awaitAnotherJar(Turn turn, ApplicationException failure) {
    answer(turn, Receipt.OUT_OF_ORDER);
  }

  @Override
  public Label label() {
    return Inbox.labelOf(delivery.envelope());
  }

  @Override
  public void park(Turn turn, String reason) {
    ifNext(turn, inbox -> inbox.park(delivery.envelope(), reason));
  }

  @Override
  public boolean canWait() {
    return delivery.canWait();
  }

  @Override
  public int weightBytes() {
    return delivery.weightBytes();
  }

  private void ifNext(Turn turn, Consumer<Inbox> accept) {
    Inbox inbox = inboxOf(turn);
    if (inbox.hasAccepted(delivery.envelope().number())) {
      answer(turn, Receipt.ACCEPTED);
    } else if (inbox.hasAccepted(delivery.predecessor()) && !isDraining(inbox)) {
      accept.accept(inbox);
      answer(turn, Receipt.ACCEPTED);
    } else {
      answer(turn, Receipt.OUT_OF_ORDER);
    }
  }

  /** A queue that a busy sender could add to while it is retried might never come to an end. */
  private boolean isDraining(Inbox inbox) {
    return inbox.hasParked() && parked.isRetrying(delivery.object());
  }

  private Inbox inboxOf(Turn turn) {
    return new Inbox(turn, delivery.envelope().sender(), format >= Gaps.FIRST_FORMAT);
  }

  private void answer(Turn turn, Receipt receipt) {
    turn.emit(new GatedReceipt(done, receipt, !delivery.canWait()));
  }

  private record GatedReceipt(Consumer<Outcome> done, Receipt receipt, boolean isAwaited)
      implements Output {
    @Override
    public void release() {
      done.accept(receipt);
    }
  }
}
