package dev.holdfast.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.checkout.Order.Intent;
import dev.holdfast.checkout.Order.Payment;
import dev.holdfast.checkout.Order.State;
import dev.holdfast.checkout.Order.Status;
import dev.holdfast.testkit.Answer;
import dev.holdfast.testkit.Exchange;
import dev.holdfast.testkit.Service;
import dev.holdfast.testkit.TestCluster;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OrderTest {
  @RegisterExtension final TestCluster cluster = TestCluster.of(new Checkout());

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

  private Answer pay(String card) {
    return cluster.post("/orders/o/payment", new Payment(500, card));
  }

  private static Object decide(Service.Call call) {
    boolean declines = call.form("payment_method").equals(Optional.of("empty"));
    return new Service.Response(declines ? 402 : 200, new Intent("pi_1"));
  }
}
