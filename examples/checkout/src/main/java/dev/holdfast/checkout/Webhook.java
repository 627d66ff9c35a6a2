package dev.holdfast.checkout;

import dev.holdfast.api.Context;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Sender;
import java.nio.file.Path;
import java.util.Map;

/** Takes the provider's events, and passes a refund on to its order. */
final class Webhook {
  record Event(String type, Data data) {}

  record Data(Charge object) {}

  record Charge(String payment_intent, Map<String, String> metadata) {}

  private final Context self;
  private final Path secret;
  private final Sender<Order.Intent> refunds;

  Webhook(Context self, Path secret) {
    this.self = self;
    this.secret = secret;
    refunds = self.sender(Order.REFUND);
  }

  Reply receive(Request request) {
    String signature = request.header("Stripe-Signature").orElse("");
    if (!Signatures.isValid(signature, request.bytes(), secret, self.now())) {
      return Reply.badRequest("The signature is wrong, or too old.");
    }
    Event event = request.body(Event.class);
    Charge charge = event.data().object();
    if (event.type().equals("charge.refunded") && charge.metadata().containsKey("order")) {
      refunds.send(charge.metadata().get("order"), new Order.Intent(charge.payment_intent()));
    }
    return Reply.noContent();
  }
}
