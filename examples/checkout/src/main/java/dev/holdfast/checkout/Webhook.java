package dev.holdfast.checkout;

import dev.holdfast.api.Context;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Sender;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;

/** Takes the provider's events, and passes a whole refund on to its order. */
final class Webhook {
  /** Each type of event has data of another shape. */
  record Event(String type) {}

  record ChargeEvent(Data data) {}

  record Data(Charge object) {}

  /** It is {@code refunded} only once all its money has been given back. */
  record Charge(String payment_intent, boolean refunded, Map<String, String> metadata) {}

  /** Other systems charge through the same account, and their orders need not be valid ids. */
  private static final Pattern ORDER_ID = Pattern.compile("(?!\\.\\.?$)[\\w.-]{1,128}");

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
    if ("charge.refunded".equals(request.body(Event.class).type())) {
      passOn(request.body(ChargeEvent.class).data().object());
    }
    return Reply.noContent();
  }

  private void passOn(Charge charge) {
    String order = charge.metadata() == null ? null : charge.metadata().get("order");
    if (charge.refunded() && order != null && ORDER_ID.matcher(order).matches()) {
      refunds.send(order, new Order.Intent(charge.payment_intent()));
    }
  }
}
