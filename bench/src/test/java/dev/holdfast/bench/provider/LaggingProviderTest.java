package dev.holdfast.bench.provider;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.holdfast.bench.Plans;
import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Span;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Facts;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A provider whose threads stand still dates each charge by when it came, and never earlier. */
@Timeout(60)
class LaggingProviderTest {
  /** More than its threads accept in one go. */
  private static final int CHARGES = 200;

  private static final long LAG_MILLIS = 1000;

  private final Setup setup = Plans.setup(Plans.small());
  private final Provider provider =
      new Provider(
          setup,
          new InetSocketAddress("127.0.0.1", 0),
          ProviderSettings.steady(0, List.of(new Span(0, 0))),
          null);
  private final CompletableFuture<Void> lagEnds = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final List<Span> sendings = new ArrayList<>();

  LaggingProviderTest() throws IOException {}

  @BeforeEach
  void chargeDuringALag() throws IOException, InterruptedException {
    assumeTrue(Epoll.isAvailable());
    // Each buyer was due more than a hold's time ago.
    setup.clock().startAt(setup.clock().sharedNanos() - Duration.ofMinutes(3).toNanos());
    var standing = new CountDownLatch(provider.loops().size());
    for (var loop : provider.loops()) {
      loop.thread()
          .execute(() -> {
            standing.countDown();
            lagEnds.join();
          });
    }
    standing.await();
    for (int version = 0; version < CHARGES; version++) send(version);
  }

  @AfterEach
  void stop() throws IOException {
    lagEnds.complete(null);
    for (var socket : sockets) socket.close();
    provider.close();
  }

  @Test
  void whenItReadsThemLate() throws Exception {
    Thread.sleep(LAG_MILLIS);
    lagEnds.complete(null);
    for (var socket : sockets) assertThat(socket.getInputStream().read()).isEqualTo('H');

    assertEachIsDatedByItsSending();
  }

  @Test
  void whenAnOutageThrowsThemAwayUnread() throws Exception {
    Thread.ofPlatform()
        .start(() -> {
          try {
            Thread.sleep(LAG_MILLIS);
          } catch (InterruptedException _) {
            // The lag then ends early.
          }
          lagEnds.complete(null);
        });
    provider.runOutages(setup.clock());

    assertEachIsDatedByItsSending();
  }

  private void assertEachIsDatedByItsSending() {
    var charges = new ArrayList<Fact.LateCharge>();
    for (var loop : provider.loops()) {
      for (var block : loop.ask(() -> loop.recorder().takeFacts(0))) {
        Facts.read(
            block,
            (_, fact) -> {
              if (fact instanceof Fact.LateCharge it) charges.add(it);
            });
      }
    }
    assertThat(charges)
        .extracting(Fact.LateCharge::version)
        .hasSize(CHARGES)
        .doesNotHaveDuplicates();
    for (var charge : charges) {
      var sending = sendings.get((int) charge.version());
      assertThat(charge.cameMicros())
          .isBetween(sending.fromMicros(), sending.toMicros() + LAG_MILLIS * 1000 / 2);
    }
  }

  private void send(int version) throws IOException {
    var body =
        "{\"show\":\"s0\",\"hold\":\"h\",\"buyer\":\"b%d\",\"seats\":[3],\"version\":%d}"
            .formatted(Buyer.of(version, 0, false), version);
    var request =
        "POST /charges HTTP/1.1\r\nidempotency-key: k%d\r\ncontent-length: %d\r\n\r\n%s"
            .formatted(version, body.length(), body);
    var socket = new Socket("127.0.0.1", provider.address().getPort());
    sockets.add(socket);
    long fromMicros = setup.clock().micros();
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    sendings.add(new Span(fromMicros, setup.clock().micros()));
  }
}
