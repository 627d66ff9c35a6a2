package dev.holdfast.checkout;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import java.net.URI;
import java.nio.file.Path;

/** Takes card payments at a provider with Stripe's API, and hears of refunds by its webhook. */
public final class Checkout implements Application {
  @Override
  public void define(Definition app) {
    URI provider = URI.create(app.setting("provider").orElse("http://127.0.0.1:9000"));
    Path secrets = Path.of(app.setting("secrets").orElse("/run/secrets"));
    app.destination(
        Destination.at("provider", provider)
            .withBearerToken(secrets.resolve("api-key"))
            .withAnswers(status -> status == 200 || status == 400 || status == 402));
    app.type("order", Order::new)
        .post("/orders/{id}/payment", Order.Payment.class, Order::pay)
        .get("/orders/{id}", (order, _) -> order.show());
    app.type("webhook", self -> new Webhook(self, secrets.resolve("webhook-secret")))
        .post("/webhooks/{id}", Webhook::receive)
        .withHeaders("Stripe-Signature");
  }
}
