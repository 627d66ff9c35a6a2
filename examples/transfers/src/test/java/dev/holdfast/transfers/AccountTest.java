package dev.holdfast.transfers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.testkit.Exchange;
import dev.holdfast.testkit.TestCluster;
import dev.holdfast.transfers.Account.Balance;
import dev.holdfast.transfers.Account.Filed;
import dev.holdfast.transfers.Account.Order;
import dev.holdfast.transfers.Account.State;
import dev.holdfast.transfers.Account.Transfer;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class AccountTest {
  @RegisterExtension final TestCluster cluster = TestCluster.of(new Bank());

  @BeforeEach
  void openAccounts() {
    cluster.put("/accounts/payer", new Balance(100));
    cluster.put("/accounts/payee", new Balance(0));
  }

  @Test
  void moneyMovesOnceWheneverAnOwnerCrashes() {
    cluster.service("receipts").answer(_ -> new Filed("r1"));

    for (int i = 0; i < 40; i++) {
      Exchange order = cluster.start("POST", "/accounts/payer/transfers", new Order("payee", 2));
      cluster.advance(Duration.ofNanos(i * 250_000L));
      cluster.crashOwner("account", i % 2 == 0 ? "payer" : "payee");
      order.await();
    }
    cluster.advance(Duration.ofSeconds(10));

    assertThat(centsOf("payer")).isEqualTo(20);
    assertThat(centsOf("payee")).isEqualTo(80);
    assertThat(cluster.service("receipts").calls()).hasSize(40);
  }

  @Test
  void moneyForNobodyComesBack() {
    cluster.post("/accounts/payer/transfers", new Order("nobody", 60));
    cluster.advance(Duration.ofSeconds(1));

    assertThat(cluster.get("/accounts/payer/transfers/1").as(Transfer.class).state())
        .isEqualTo(State.RETURNED);
    assertThat(centsOf("payer")).isEqualTo(100);
  }

  @Test
  void anAccountCannotBeOverdrawn() {
    cluster.post("/accounts/payer/transfers", new Order("payee", 60));

    assertThat(cluster.post("/accounts/payer/transfers", new Order("payee", 60)).code())
        .isEqualTo("not_enough");
  }

  private long centsOf(String account) {
    return cluster.get("/accounts/" + account).as(Balance.class).cents();
  }
}
