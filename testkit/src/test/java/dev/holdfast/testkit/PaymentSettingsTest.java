package dev.holdfast.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.larkfield.Larkfield;
import dev.holdfast.runtime.app.AppDefinition;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator can and cannot change about Larkfield's payments. */
class PaymentSettingsTest {
  private static final String PROVIDER = "http://pay.test";

  @Nested
  class BegunWithPayments {
    @RegisterExtension final TestCluster cluster = TestCluster.of(withPayments(PROVIDER));

    @Test
    void aClusterThatHasHadPaymentsRefusesToTurnThemOff() {
      assertThatThrownBy(() -> cluster.upgradeTo(withPayments("off")))
          .hasMessageContaining("lost the destination payments");
    }
  }

  @Nested
  class BegunWithoutPayments {
    @RegisterExtension final TestCluster cluster = TestCluster.of(withPayments("off"));

    @Test
    void onANodeThatStillHasPaymentsOffAChargedHoldCannotEndWithoutItsRefund() {
      cluster.upgradeTo(withPayments(PROVIDER));
      Service provider = cluster.service("payments");
      provider.answer(_ -> Map.of("status", "approved"));
      cluster.put("/shows/s", Map.of("seats", 9));
      String hold = "/shows/s/holds/" + hold(0).as(Map.class).get("hold");
      cluster.advance(Duration.ofSeconds(1));

      cluster.upgradeTo(withPaymentsUnseenByTheCheck("off"));
      assertThat(cluster.delete(hold).status()).isEqualTo(500);
      assertThat(hold(1).status()).isEqualTo(500);
      assertThat(cluster.get(hold).body()).contains("\"state\":\"paid\"");

      cluster.upgradeTo(withPayments(PROVIDER));
      assertThat(cluster.delete(hold).status()).isEqualTo(200);
      cluster.advance(Duration.ofSeconds(1));
      assertThat(provider.calls()).map(Service.Call::path).containsExactly("/charges", "/refunds");
    }

    @Test
    void aClusterThatHasHadPaymentsRefusesToTurnThemOffAgain() {
      cluster.upgradeTo(withPayments("off"));
      cluster.upgradeTo(withPayments(PROVIDER));

      assertThatThrownBy(() -> cluster.upgradeTo(withPayments("off")))
          .hasMessageContaining("lost the destination payments");
    }

    /**
     * Expected to fail: it is skipped while the bug is there, and fails the build once it is not.
     */
    @Test
    void aShowThatHasChargedWaitsForANodeThatHasPayments() {
      cluster.upgradeTo(withPayments(PROVIDER));
      cluster.put("/shows/s", Map.of("seats", 9));
      assertThat(hold(0).status()).isEqualTo(201);

      cluster.upgradeTo(withPaymentsUnseenByTheCheck("off"));

      assertThat(hold(1).status()).as("the known bug is gone").isEqualTo(500);
      Assumptions.abort("known bug: journal/bugs/payments-off-forgot-refunds.md");
    }

    private Answer hold(int seat) {
      return cluster.post("/shows/s/holds", Map.of("buyer", "b", "seats", List.of(seat)));
    }
  }

  @Test
  void theProvidersTimeOutIsASetting() {
    assertThat(timeoutOf("45000")).hasSeconds(45);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-1", "30s", "", "99999999999"})
  void aTimeOutThatIsNoPositiveNumberIsRefused(String text) {
    assertThatThrownBy(() -> timeoutOf(text))
        .hasMessageContaining("Set payments.timeoutMillis to a number of milliseconds");
  }

  private static Duration timeoutOf(String text) {
    var settings = Map.of("payments", PROVIDER, "payments.timeoutMillis", text);
    return AppDefinition.of(new Larkfield(), settings).destinations().getFirst().timeout();
  }

  /** A test cluster keeps its settings through an upgrade, so each version brings its own. */
  private static Application withPayments(String value) {
    return app -> {
      var _ = app.setting("payments");
      withPaymentsUnseenByTheCheck(value).define(app);
    };
  }

  /** It stands for a node that was admitted before any other had payments. */
  private static Application withPaymentsUnseenByTheCheck(String value) {
    return app -> {
      InvocationHandler handler =
          (_, method, arguments) ->
              method.getName().equals("setting") && arguments[0].equals("payments")
                  ? Optional.of(value)
                  : method.invoke(app, arguments);
      Class<?>[] type = {Definition.class};
      new Larkfield()
          .define((Definition) Proxy.newProxyInstance(type[0].getClassLoader(), type, handler));
    };
  }
}
