package dev.holdfast.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.checkout.Order.Intent;
import dev.holdfast.checkout.Order.Payment;
import dev.holdfast.checkout.Order.State;
import dev.holdfast.checkout.Order.Status;
import dev.holdfast.testkit.Answer;
import dev.holdfast.testkit.Exchange;
import dev.holdfast.testkit.Service;
import dev.holdfast.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrderTest {
  @TempDir static Path secrets;

  @RegisterExtension
  final TestCluster cluster =
      TestCluster.of(new Checkout()).withSetting("secrets", secrets.toString());

  @Test
  void aCardIsChargedOnceAndItsBuyerIsToldWheneverTheOwnerCrashes() {
    cluster.service("provider").answer(OrderTest::decide);

    for (int i = 0; i < 40; i++) {
      Exchange payment =
          cluster.start("POST", "/orders/o" + i + "/payment", new Payment(500, "visa"));
      cluster.advance(Duration.ofNanos(i * 500_000L));
      cluster.crashOwner();

      assertThat(payment.await().as(Status.class).state()).isEqualTo(State.PAID);
    }
    assertThat(cluster.service("provider").calls()).hasSize(2 * 40);
  }

  @Test
  void aDeclinedBuyerMayTryAnotherCard() {
    cluster.service("provider").answer(OrderTest::decide);

    assertThat(pay("empty").code()).isEqualTo("declined");
    assertThat(pay("visa").status()).isEqualTo(200);
    assertThat(pay("visa").code()).isEqualTo("already_paying");
  }

  @Test
  void aBuyerIsNotKeptWaitingForAProviderThatIsDown() {
    assertThat(pay("visa").status()).isEqualTo(202);

    cluster.service("provider").answer(OrderTest::decide);
    cluster.advance(Duration.ofSeconds(10));

    assertThat(cluster.get("/orders/o").as(Status.class).state()).isEqualTo(State.PAID);
  }

  @Test
  void anOrderIsRefundedOnlyOnceAllItsMoneyIsBack() throws IOException {
    cluster.service("provider").answer(OrderTest::decide);
    pay("visa");

    tellOfRefund(false, "{\"order\":\"o\"}");
    assertThat(cluster.get("/orders/o").as(Status.class).state()).isEqualTo(State.PAID);

    tellOfRefund(true, "{\"order\":\"o\"}");
    assertThat(cluster.get("/orders/o").as(Status.class).state()).isEqualTo(State.REFUNDED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "{}", "{\"order\":\"#1001\"}", "{\"order\":\"..\"}"})
  void theRefundOfAnotherSystemsChargeIsAcknowledged(String metadata) throws IOException {
    assertThat(tellOfRefund(true, metadata).status()).isEqualTo(204);
  }

  @ParameterizedTest
  @CsvSource({"succeeded, PAID", "canceled, DECLINED"})
  void theProviderIsAskedAboutACaptureThatMayHaveTakenEffect(String standing, State expected) {
    var captures = new ArrayDeque<>(List.of(502, 400));
    var standings = new ArrayDeque<>(List.of("processing", standing));
    cluster
        .service("provider")
        .answer(call -> {
          if (call.path().endsWith("/capture")) {
            return new Service.Response(captures.remove(), "{}");
          }
          return call.method().equals("GET") ? Map.of("status", standings.remove()) : decide(call);
        });

    assertThat(pay("visa").status()).isEqualTo(202);
    cluster.advance(Duration.ofMinutes(2));

    assertThat(cluster.get("/orders/o").as(Status.class).state()).isEqualTo(expected);
  }

  private Answer tellOfRefund(boolean isWhole, String metadata) throws IOException {
    String event =
        """
        {"type":"charge.refunded","data":{"object":{"payment_intent":"pi_1","refunded":%s,"metadata":%s}}}
        """
            .formatted(isWhole, metadata);
    String seconds = Long.toString(cluster.now().getEpochSecond());
    Path secret = Files.writeString(secrets.resolve("webhook-secret"), "secret");
    cluster.setHeader(
        "Stripe-Signature",
        "t=" + seconds + ",v1=" + Signatures.sign(seconds, event.getBytes(UTF_8), secret));
    Answer answer = cluster.post("/webhooks/provider", event);
    cluster.advance(Duration.ofSeconds(1));
    return answer;
  }

  private Answer pay(String card) {
    return cluster.post("/orders/o/payment", new Payment(500, card));
  }

  private static Object decide(Service.Call call) {
    boolean declines = call.form("payment_method").equals(Optional.of("empty"));
    return new Service.Response(declines ? 402 : 200, new Intent("pi_1"));
  }
}
