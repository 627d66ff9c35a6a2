package dev.holdfast.checkout;

import dev.holdfast.api.CallRequest;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.api.Message;
import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Timers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** One order. Its card is authorized, that is saved, and only then is the money captured. */
final class Order {
  record Payment(long cents, String card) {
    Payment {
      if (cents < 1 || card == null || card.length() > 255) {
        throw new IllegalArgumentException("A payment has a positive amount, and a card's token.");
      }
    }
  }

  enum State {
    AUTHORIZING,
    CAPTURING,
    PAID,
    DECLINED,
    REFUNDED
  }

  record Status(State state) {}

  /** What the provider calls a payment. */
  record Intent(String id) {}

  /** What the provider says of an intent now. */
  record Standing(String status) {}

  static final Message<Intent> REFUND = new Message<>("order", "refund", Intent.class);

  private static final Reply UNDECIDED = Reply.empty(202);
  private static final Reply DECLINED = Reply.problem(402, "declined", "The card was declined.");

  private final Context self;
  private final Cell<State> state;
  private final Cell<Intent> intent;
  private final HttpCaller<PendingReply> authorizations;
  private final HttpCaller<PendingReply> captures;
  private final HttpCaller<PendingReply> inquiries;
  private final Cell<PendingReply> inquirer;
  private final Timers nextInquiry;

  Order(Context self) {
    this.self = self;
    state = self.cell("state", State.class);
    intent = self.cell("intent", Intent.class);
    authorizations =
        self.httpCaller("authorized", "provider", PendingReply.class, this::authorized);
    captures = self.httpCaller("captured", "provider", PendingReply.class, this::captured);
    inquiries = self.httpCaller("inquired", "provider", PendingReply.class, this::inquired);
    inquirer = self.cell("inquirer", PendingReply.class);
    nextInquiry = self.timers("inquire", _ -> inquire(inquirer.get().orElseThrow()));
    self.on(REFUND, this::refunded);
  }

  Reply pay(Payment payment) {
    if (state.get().orElse(State.DECLINED) != State.DECLINED) {
      return Reply.problem(409, "already_paying", "The order has a payment already.");
    }
    PendingReply buyer = self.defer(Duration.ofSeconds(30), UNDECIDED);
    state.set(State.AUTHORIZING);
    authorizations.start(
        CallRequest.post("/v1/payment_intents")
            .withForm("amount", Long.toString(payment.cents()))
            .withForm("currency", "eur")
            .withForm("payment_method", payment.card())
            .withForm("confirm", "true")
            .withForm("capture_method", "manual")
            .withForm("metadata[order]", self.id())
            .withDeadline(Duration.ofMinutes(5)),
        buyer);
    return buyer;
  }

  private void authorized(PendingReply buyer, CallResult result) {
    if (result instanceof CallResult.Answered answer && answer.status() == 200) {
      Intent authorized = answer.body(Intent.class);
      intent.set(authorized);
      state.set(State.CAPTURING); // saved before the call below can leave
      captures.start(
          CallRequest.post("/v1/payment_intents/" + authorized.id() + "/capture"), buyer);
    } else {
      decline(buyer); // An authorization that is never captured takes no money.
    }
  }

  private void captured(PendingReply buyer, CallResult result) {
    if (result instanceof CallResult.Answered answer && answer.status() == 200) {
      confirm(buyer);
    } else if (result.mayHaveTakenEffect()) {
      inquire(buyer); // An earlier attempt may have taken the money, and lost its answer.
    } else {
      decline(buyer);
    }
  }

  private void inquire(PendingReply buyer) {
    inquiries.start(
        CallRequest.get("/v1/payment_intents/" + intent.get().orElseThrow().id()), buyer);
  }

  private void inquired(PendingReply buyer, CallResult result) {
    String status =
        result instanceof CallResult.Answered answer && answer.status() == 200
            ? answer.body(Standing.class).status()
            : "unknown";
    switch (status) {
      case "succeeded" -> confirm(buyer);
      case "requires_capture", "requires_payment_method", "canceled" -> decline(buyer);
      case null, default -> {
        inquirer.set(buyer);
        nextInquiry.set("again", Duration.ofMinutes(1), List.of());
      }
    }
  }

  private void confirm(PendingReply buyer) {
    // The webhook of a refund may have overtaken this answer.
    state.set(state.get().filter(State.REFUNDED::equals).orElse(State.PAID));
    self.reply(buyer, show());
  }

  private void decline(PendingReply buyer) {
    state.set(State.DECLINED);
    self.reply(buyer, DECLINED);
  }

  private void refunded(Intent refunded) {
    if (intent.get().equals(Optional.of(refunded))) {
      state.set(State.REFUNDED);
    }
  }

  Reply show() {
    return state.get().map(Status::new).map(Reply::ok).orElse(Reply.notFound("No such order."));
  }
}
