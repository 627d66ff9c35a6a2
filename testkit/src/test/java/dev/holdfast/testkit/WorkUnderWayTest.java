package dev.holdfast.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.CallRequest;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.api.Reply;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests and calls end in a test as they would on a node. */
class WorkUnderWayTest {
  private static final Duration YEAR = Duration.ofDays(365);

  @RegisterExtension final TestCluster cluster = TestCluster.of(WorkUnderWayTest::define);

  @ParameterizedTest
  @CsvSource({"1, 0", "120, 0", "120, 130"})
  void noLeapTakesACallToItsDeadlineWhileItsServiceRecovers(int outageSeconds, String retryAfter) {
    Instant recovery = cluster.now().plusSeconds(outageSeconds);
    var refusal = new Service.Response(503, "").withHeader("Retry-After", retryAfter);
    cluster.service("bank").answer(_ -> cluster.now().isBefore(recovery) ? refusal : "paid");
    cluster.post("/tills/a/charge", "");

    cluster.advance(YEAR);

    assertThat(cluster.get("/tills/a").body()).isEqualTo("4 bytes");
  }

  @Test
  void aRequestRunsBeforeTheClockLeaps() {
    long sentAt = cluster.now().getEpochSecond();
    Exchange request = cluster.start("POST", "/tills/a/time", "");

    cluster.advance(YEAR);

    assertThat(request.await().as(Long.class)).isBetween(sentAt, sentAt + 2);
  }

  @ParameterizedTest
  @CsvSource({"3, 3 bytes", "1048576, 1048576 bytes", "1048577, open"})
  void anAnswersBytesArriveAsTheyAreUpToANodesLimit(int bytes, String outcome) {
    cluster.service("bank").answer(_ -> new byte[bytes]);
    cluster.post("/tills/a/charge", "");

    cluster.advance(Duration.ofSeconds(1));

    assertThat(cluster.get("/tills/a").body()).isEqualTo(outcome);
  }

  @Test
  void aBodyHasANodesLimit() {
    assertThat(cluster.post("/tills/a/time", new byte[1 << 20]).status()).isEqualTo(200);
    assertThat(cluster.post("/tills/a/time", new byte[(1 << 20) + 1]).status()).isEqualTo(413);
  }

  @Test
  void aHeadIsAGetWithNoBody() {
    Answer head = cluster.start("HEAD", "/tills/a", "").await();

    assertThat(head.status()).isEqualTo(200);
    assertThat(head.body()).isEmpty();
  }

  @Test
  void aDeferredReplyIsAwaitedUntilItsDeadline() {
    assertThat(cluster.post("/tills/a/wait", "").status()).isEqualTo(202);
  }

  private static void define(Definition app) {
    app.destination(Destination.at("bank", URI.create("http://bank.invalid")));
    app.type("till", Till::new)
        .post("/tills/{id}/charge", (till, _) -> till.charge())
        .post("/tills/{id}/time", (till, _) -> Reply.ok(till.self.now().getEpochSecond()))
        .post(
            "/tills/{id}/wait",
            (till, _) -> till.self.defer(Duration.ofMinutes(30), Reply.empty(202)))
        .get(
            "/tills/{id}",
            (till, _) -> Reply.text("text/plain", till.outcome.get().orElse("open")));
  }

  private static final class Till {
    private final Context self;
    private final Cell<String> outcome;
    private final HttpCaller<String> charges;

    Till(Context self) {
      this.self = self;
      outcome = self.cell("outcome", String.class);
      charges =
          self.httpCaller(
              "charged",
              "bank",
              String.class,
              (_, result) ->
                  outcome.set(
                      result instanceof CallResult.Answered it
                          ? it.bytes().length + " bytes"
                          : "expired"));
    }

    Reply charge() {
      charges.start(CallRequest.post("/charges").withDeadline(Duration.ofMinutes(5)), "vase");
      return Reply.noContent();
    }
  }
}
