package dev.holdfast.runtime.message;

import dev.holdfast.runtime.forward.Errand;
import dev.holdfast.runtime.forward.ErrandEvent;
import dev.holdfast.runtime.forward.Outcome;
import dev.holdfast.runtime.forward.Outcome.Receipt;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.turn.Turn;
import java.util.function.Consumer;

/** A message, at its receiver. The receipt is gated, since the sender forgets what it covers. */
public record DeliveryEvent(Errand.Delivery delivery, Consumer<Outcome> done)
    implements ErrandEvent {
  @Override
  public void run(Turn turn) {
    var inbox = new Inbox(turn, delivery.envelope().sender());
    if (inbox.hasReached(delivery.envelope().number())) {
      answer(turn, Receipt.ACCEPTED);
    } else if (inbox.hasReached(delivery.predecessor())) {
      inbox.accept(delivery.envelope());
      answer(turn, Receipt.ACCEPTED);
    } else {
      answer(turn, Receipt.OUT_OF_ORDER);
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    if (delivery.lastChance()) {
      new Inbox(turn, delivery.envelope().sender()).park(delivery.envelope(), failure);
    }
    answer(turn, delivery.lastChance() ? Receipt.ACCEPTED : Receipt.FAILED);
  }

  @Override
  public int weightBytes() {
    return delivery.weightBytes();
  }

  private void answer(Turn turn, Receipt receipt) {
    turn.emit(() -> done.accept(receipt));
  }
}
