package dev.holdfast.bench.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.holdfast.bench.Plans;
import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.wire.HoldState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A show has one hold, which outlasts the lister's patience. */
class ListerTest {
  private volatile boolean wasListed;

  @Test
  void anAbandonedHoldIsGivenItsTime() throws Exception {
    assertThat(endOf(Buyer.abandoning(1, 0), "120s", true)).isEqualTo(HoldState.EXPIRED);
  }

  @Test
  void butLittleMore() throws Exception {
    assertThat(endOf(Buyer.abandoning(1, 0), "1s", false)).isEqualTo(HoldState.HELD);
  }

  @Test
  void oneWhoseChargeShouldHaveBeenAnsweredIsNot() throws Exception {
    assertThat(endOf(Buyer.of(1, 0, false), "120s", true)).isEqualTo(HoldState.HELD);
  }

  private HoldState endOf(long buyer, String holdTime, boolean expires) throws Exception {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", it -> answer(it, buyer, expires && wasListed));
    node.start();
    try {
      Setup bare = Plans.setup(Plans.sale("--hold-time " + holdTime));
      var nodes = List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort()));
      var setup =
          new Setup(bare.plan(), bare.client(), bare.names(), nodes, Map.of(), 0, bare.clock());
      var findings = new Findings();
      ShowAudit audit =
          new Lister(setup, Duration.ZERO).list(Plan.HOT_SHOW, 1, new Complaints(findings, "s"));
      assertThat(findings.wrongs()).isEmpty();
      return audit.history().holds().getFirst().state;
    } finally {
      node.stop(0);
    }
  }

  private void answer(HttpExchange exchange, long buyer, boolean hasExpired) throws IOException {
    String text;
    if (exchange.getRequestURI().getPath().endsWith("/holds")) {
      wasListed = true;
      text =
          """
          {"holds": [{"hold": "h", "buyer": "b%d", "seats": [0], "state": "%s",
                      "heldAt": 1, "paidAt": null, "endedAt": %s}]}
          """
              .formatted(buyer, hasExpired ? "expired" : "held", hasExpired ? "2" : "null");
    } else {
      text =
          hasExpired
              ? "{\"version\": 2, \"free\": 1, \"held\": 0, \"sold\": 0}"
              : "{\"version\": 1, \"free\": 0, \"held\": 1, \"sold\": 0}";
    }
    try (exchange) {
      exchange.sendResponseHeaders(200, text.length());
      exchange.getResponseBody().write(text.getBytes(UTF_8));
    }
  }
}
