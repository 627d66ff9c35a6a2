package dev.holdfast.bench.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.bench.Plans;
import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Hashes;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Facts;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.Measure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProviderTest {
  private static final long DELAY_MICROS = 50_000;

  private final Setup setup = Plans.setup(Plans.small());
  private Provider provider = start(ProviderSettings.steady(DELAY_MICROS, List.of()));

  ProviderTest() throws IOException {}

  @AfterEach
  void stop() {
    provider.close();
  }

  @Test
  void theCardDecidesAndTheAnswerIsNeverEarly() throws Exception {
    long start = System.nanoTime();
    assertThat(charge(Buyer.of(5, 0, false), "Idempotency-Key")).contains("approved");
    assertThat(charge(Buyer.of(6, 0, true), "Idempotency-Key")).contains("declined");
    assertThat(System.nanoTime() - start).isGreaterThan(2 * DELAY_MICROS * 1000);
    var facts = takeFacts();
    assertThat(facts)
        .filteredOn(fact ->
            fact instanceof Fact.Attempt it
                && it.status() == 200
                && it.endedMicros() > it.cameMicros())
        .hasSize(2);
    assertThat(facts)
        .hasSize(4)
        .contains(
            new Fact.Charge(
                7, Buyer.of(5, 0, false), Block.of(3, 1), Hashes.of("h"), Hashes.of("k")));
  }

  @Test
  void aCallWithoutAKeyIsWrong() throws Exception {
    charge(Buyer.of(5, 0, false), "Some-Other-Header");
    assertThat(provider.loops())
        .anyMatch(loop -> loop.ask(loop.recorder()::takeFindings).wrongCount() == 1);
  }

  @Test
  void aSecondProviderCannotShareThePort() {
    assertThatThrownBy(() ->
            new Provider(setup, provider.address(), ProviderSettings.steady(0, List.of()), null))
        .hasMessageContaining("cannot listen");
  }

  @Test
  void onlyTheFirstAttemptAtAChargeIsTimed() throws Exception {
    restart(new ProviderSettings(0, 0, 1, 100, List.of()));
    assertThat(charge(Buyer.of(5, 0, false), "Idempotency-Key")).contains("failed");
    assertThat(charge(Buyer.of(5, 0, false), "Idempotency-Key")).contains("failed");

    var findings = new Findings();
    for (var loop : provider.loops()) findings.add(loop.ask(loop.recorder()::takeFindings));
    assertThat(
            findings.timeline().sum(Traffic.HOT, List.of(Measure.CHARGE_LAG), 0, 1).getTotalCount())
        .isEqualTo(1);
  }

  @Test
  void aConnectionBeyondTheLimitIsClosed() throws Exception {
    restart(new ProviderSettings(0, 0, 0, 1, List.of()));
    try (var first = new Socket("127.0.0.1", provider.address().getPort())) {
      first
          .getOutputStream()
          .write("POST /charges HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertThat(first.getInputStream().read()).isEqualTo('H');
      try (var second = new Socket("127.0.0.1", provider.address().getPort())) {
        assertThat(second.getInputStream().read()).isEqualTo(-1);
      }
    }
    assertThat(takeFacts()).hasExactlyElementsOfTypes(Fact.TurnedAway.class);
  }

  private List<Fact> takeFacts() {
    var facts = new ArrayList<Fact>();
    for (var loop : provider.loops()) {
      loop.ask(() -> loop.recorder().takeFacts(0))
          .forEach(block -> Facts.read(block, (_, fact) -> facts.add(fact)));
    }
    return facts;
  }

  private void restart(ProviderSettings settings) throws IOException {
    provider.close();
    provider = start(settings);
  }

  private Provider start(ProviderSettings settings) throws IOException {
    return new Provider(setup, new InetSocketAddress("127.0.0.1", 0), settings, null);
  }

  private String charge(long buyer, String keyHeader) throws IOException, InterruptedException {
    var body =
        "{\"show\":\"s0\",\"hold\":\"h\",\"buyer\":\"b" + buyer + "\",\"seats\":[3],\"version\":7}";
    var request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + provider.address().getPort() + "/charges"))
            .header(keyHeader, "k")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
