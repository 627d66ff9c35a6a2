package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.Trace;
import dev.holdfast.server.call.Provider.Wire;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HttpCallsTest {
  private static final String ECHO = "200 POST /v1/charges key {}";
  private static final Duration PATIENCE = Duration.ofSeconds(50);

  private static Certificate certificate;

  @BeforeAll
  static void makeACertificate(@TempDir Path folder) throws Exception {
    certificate = Certificate.forHost(Provider.HOST, folder);
  }

  @ParameterizedTest
  @EnumSource
  void callsInTurnShareOneConnectionAndAnyStatusIsAnAnswer(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      assertThat(caller.call(provider.destination(), "/charges")).isEqualTo(ECHO);
      assertThat(caller.call(provider.destination(), "/busy")).isEqualTo("503 later");
      assertThat(caller.call(provider.destination(), "/charges")).isEqualTo(ECHO);

      assertThat(provider.accepted).hasValue(1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anOpenConnectionTakesItsDestinationsNewestPath(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      var url = new AtomicReference<>(provider.destination().url().resolve("/old/"));
      var _ = caller.calls.withUrls(_ -> url.get());
      assertThat(caller.call(provider.destination(), "/charges")).contains(" /old/charges ");

      url.set(provider.destination().url());

      assertThat(caller.call(provider.destination(), "/charges")).isEqualTo(ECHO);
      assertThat(provider.accepted).hasValue(1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aResponseIsReadOnlyAsFarAsThereIsRoomForIt(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      byte[] size = "900000".getBytes(UTF_8);
      var cramped =
          new Attempt(provider.destination(), "/size", "key", size, null, it -> it < 100_000);

      assertThat(caller.start(cramped).join()).startsWith("failed: there is no room");
      assertThat(caller.call(provider.destination(), "/charges")).isEqualTo(ECHO);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anErrorPageNeedsNoRoom(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      var cramped =
          new Attempt(provider.destination(), "/page", "key", new byte[1], null, _ -> false);

      assertThat(caller.start(cramped).join()).startsWith("503");
    }
  }

  @ParameterizedTest
  @EnumSource
  void onlyATracedCallHasTraceHeaders(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      var trace = new Trace(1, 2, 3, (byte) 1, "a=1");
      var traced =
          new Attempt(provider.destination(), "/trace", "key", new byte[0], trace, _ -> true);

      assertThat(caller.start(traced).join()).isEqualTo("200 " + trace.parent() + " a=1");
      assertThat(caller.call(provider.destination(), "/trace")).isEqualTo("200 null null");
    }
  }

  @ParameterizedTest
  @EnumSource
  void manyCallsAreUnderWayAtOnceAndEachGetsItsOwnAnswer(Wire wire) throws Exception {
    int count = wire == Wire.HTTP_1_TLS ? 150 : 1_000;
    try (var provider = new Provider(wire, certificate);
        var caller = new Caller(2, 10_000, Caller.LOOPBACK, new OutsideTls(certificate.trust()))) {
      var calls = startHeld(caller, provider.destination().withTimeout(PATIENCE), count);
      await().atMost(PATIENCE).until(() -> provider.held.size() == count);
      provider.release();

      assertEachEchoes(calls);
      int needed = wire.multiplexed ? count / Provider.STREAMS_MAX : count;
      assertThat(provider.accepted.get()).isBetween(needed, needed + 2);
    }
  }

  @Test
  void pastTheBoundOnConnectionsCallsWaitForOne() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 5, Caller.LOOPBACK, new OutsideTls(null))) {
      var calls = startHeld(caller, provider.destination().withTimeout(PATIENCE), 15);
      for (int round = 0; round < 3; round++) {
        await().until(() -> provider.held.size() == 5);
        IntStream.range(0, 5).forEach(_ -> provider.held.remove().run());
      }

      assertEachEchoes(calls);
      assertThat(provider.accepted).hasValue(5);
    }
  }

  @Test
  void aCallThatWaitedForAConnectionStillHasItsWholeTimeOut() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 1, Caller.LOOPBACK, new OutsideTls(null))) {
      Destination destination = provider.destination();
      var calls = startHeld(caller, destination, 2);
      await().atMost(PATIENCE).until(() -> provider.held.size() == 1);
      Thread.sleep(500);

      long beforeItIsWritten = System.nanoTime();
      provider.held.remove().run();

      assertThat(calls.getLast().join()).startsWith("failed: timed out waiting for the response");
      assertThat(Duration.ofNanos(System.nanoTime() - beforeItIsWritten))
          .isGreaterThanOrEqualTo(destination.timeout());
    }
  }

  @Test
  void anAnswerThatCameInTimeIsReadThoughTheThreadStoodStillPastTheTimeOut() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller()) {
      Destination destination = provider.destination();
      var calls = startHeld(caller, destination, 1);
      await().atMost(PATIENCE).until(() -> provider.held.size() == 1);
      CallTransport.Room stalling =
          _ -> {
            provider.release();
            await()
                .dontCatchUncaughtExceptions()
                .pollInSameThread()
                .pollDelay(destination.timeout())
                .atMost(PATIENCE)
                .until(() -> true);
            return false;
          };

      var _ =
          caller.start(
              new Attempt(destination, "/size", "key", "900000".getBytes(UTF_8), null, stalling));

      assertEachEchoes(calls);
    }
  }

  @Test
  void callsKeepToTheSocketsThatClientsHaveLeftButAlwaysGetAFew() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller()) {
      while (caller.sockets.hasRoomForCall()) {
        caller.sockets.take();
      }
      int few = Pool.CONNECTIONS_ASSURED;
      var calls = startHeld(caller, provider.destination().withTimeout(PATIENCE), 2 * few);
      for (int round = 0; round < 2; round++) {
        await().until(() -> provider.held.size() == few);
        IntStream.range(0, few).forEach(_ -> provider.held.remove().run());
      }

      assertEachEchoes(calls);
      assertThat(provider.accepted).hasValue(few);
    }
  }

  @Test
  void aConnectionThatAllowsNoMoreStreamsFinishesItsCallsAndMakesWay() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2, certificate);
        var caller = new Caller(1, 1, Caller.LOOPBACK, new OutsideTls(null))) {
      Destination destination = provider.destination().withTimeout(PATIENCE);
      var calls = startHeld(caller, destination, 1);
      await().atMost(PATIENCE).until(() -> provider.held.size() == 1);

      provider.allowNoStreams();
      provider.release();

      assertEachEchoes(calls);
      assertThat(caller.call(destination, "/charges")).isEqualTo(ECHO);
    }
  }

  @Test
  void aServerThatAcceptsAndClosesIsNotDialledAgainAtOnce() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 1, Caller.LOOPBACK, new OutsideTls(null))) {
      provider.full = true;
      Destination destination = provider.destination().withTimeout(Duration.ofMillis(500));
      long start = System.nanoTime();

      var calls = startHeld(caller, destination, 200);

      assertThat(calls).allSatisfy(call -> assertThat(call.join()).startsWith("failed"));
      // A slow machine may take long to close each, but can then only dial less often.
      long pauses = (System.nanoTime() - start) / DialLimit.INTERVAL_NANOS;
      assertThat(provider.accepted.longValue()).isBetween(1L, pauses + 2);
    }
  }

  /** At ten dials a second, the last calls would time out unsent. */
  @Test
  void butOneThatHangsUpOnSomeCallsIs() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 1, Caller.LOOPBACK, new OutsideTls(null))) {
      Destination destination = provider.destination().withTimeout(PATIENCE);
      assertThat(caller.call(destination, "/charges")).isEqualTo(ECHO);

      var dropped =
          IntStream.range(0, 600)
              .mapToObj(_ -> caller.start(destination, "/drop", "key", "{}"))
              .toList();

      assertThat(caller.call(destination, "/charges")).isEqualTo(ECHO);
      assertThat(dropped).noneMatch(call -> call.join().contains("waiting for a connection"));
    }
  }

  @Test
  void aFullServiceBreaksFewerCallsThanItTurnsAwayConnections() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 1, Caller.LOOPBACK, new OutsideTls(null))) {
      provider.full = true;
      var calls = startHeld(caller, provider.destination().withTimeout(PATIENCE), 200);

      await().atMost(PATIENCE).until(() -> provider.accepted.get() >= 30);

      assertThat(calls.stream().filter(CompletableFuture::isDone).count())
          .isLessThan(provider.accepted.get() - 10);
    }
  }

  @Test
  void idleConnectionsBeyondAFewAreLeftToOtherNodes() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller()) {
      var calls = startHeld(caller, provider.destination().withTimeout(PATIENCE), 200);
      await().atMost(PATIENCE).until(() -> provider.held.size() == 200);

      provider.release();

      assertEachEchoes(calls);
      await().atMost(PATIENCE).until(() -> provider.connected() == Pool.CONNECTIONS_ASSURED);
    }
  }

  @Test
  void evenIfItHasAnsweredNoneYet() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 1, Caller.LOOPBACK, new OutsideTls(null))) {
      Destination destination = provider.destination().withTimeout(PATIENCE);

      IntStream.range(0, 600).forEach(_ -> caller.start(destination, "/drop", "key", "{}"));

      assertThat(caller.call(destination, "/charges")).isEqualTo(ECHO);
    }
  }

  @Test
  void streamsThatTheServerResetsDoNotEndTheOthers() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(PATIENCE);
      assertThat(caller.call(destination, "/charges")).isEqualTo(ECHO);
      var held = startHeld(caller, destination, 1);

      for (int i = 0; i < 300; i++) {
        assertThat(caller.call(destination, "/drop")).startsWith("failed");
      }
      provider.release();

      assertEachEchoes(held);
    }
  }

  @Test
  void norDoEmptyPartsOfAnAnswer() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(PATIENCE);
      var inParts = caller.start(destination, "/empty-parts", "key", "{}");
      await().atMost(PATIENCE).until(() -> provider.held.size() == 1);
      var held = startHeld(caller, destination, 1);
      await().atMost(PATIENCE).until(() -> provider.held.size() == 2);

      provider.release();

      assertThat(inParts.join()).isEqualTo("200 at last");
      assertEachEchoes(held);
    }
  }

  @Test
  void aHandshakeThatOutlastsTheTimeOutServesALaterAttempt() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2_TLS, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(Duration.ofMillis(400));
      provider.handshakeMillis = 500;

      assertThat(Stream.generate(() -> caller.call(destination, "/charges")).limit(10))
          .contains(ECHO);
    }
  }

  @Test
  void watchersLeaveRoomForTheConnectionsThatCallsAreWaitingFor() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller()) {
      IntStream.range(0, caller.sockets.max() - 1000).forEach(_ -> caller.sockets.take());
      provider.full = true;
      assertThat(caller.sockets.hasRoomForWatcher(0)).isTrue();

      startHeld(caller, provider.destination().withConcurrency(5000).withTimeout(PATIENCE), 5000);

      await().until(() -> caller.sockets.excess() < -900 && !caller.sockets.hasRoomForWatcher(0));
    }
  }

  @Test
  void andForHalfAsManyAgainAsCallsAreUsing() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller()) {
      while (caller.sockets.hasRoomForWatcher(0)) {
        caller.sockets.take();
      }
      IntStream.range(0, 500).forEach(_ -> caller.sockets.giveBack());

      startHeld(caller, provider.destination().withConcurrency(5000).withTimeout(PATIENCE), 400);
      await().until(() -> provider.held.size() == 400);

      assertThat(caller.sockets.hasRoomForWatcher(0)).isFalse();
      IntStream.range(0, 110).forEach(_ -> caller.sockets.giveBack());
      assertThat(caller.sockets.hasRoomForWatcher(0)).isTrue();
    }
  }

  @Test
  void whenNoMoreConnectionsCanBeOpenedTheOpenOnesCarryOn() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = caller()) {
      caller.call(provider.destination(), "/charges");
      provider.stopListening();

      var calls = startHeld(caller, provider.destination(), 5);
      for (int round = 0; round < 5; round++) {
        await().until(() -> !provider.held.isEmpty());
        provider.held.remove().run();
      }

      assertEachEchoes(calls);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCallTimesOutAndItsLateAnswerGoesToNoOtherCall(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      var destination = provider.destination().withTimeout(Duration.ofSeconds(2));

      assertThat(caller.call(destination, "/held")).startsWith("failed: timed out");
      var next = caller.start(destination, "/charges", "key", "{}");
      provider.release();

      assertThat(next.join()).isEqualTo(ECHO);
      assertThat(provider.accepted).as("a silent connection is not used again").hasValue(2);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDroppedOrOversizedResponseFailsOnlyItsOwnCall(Wire wire) throws Exception {
    int largest = CallTransport.ANSWER_BYTES_MAX;
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      var destination = provider.destination();
      var bystander = startHeld(caller, destination, 1);
      await().until(() -> !provider.held.isEmpty());

      assertThat(caller.call(destination, "/drop")).startsWith("failed");
      assertThat(caller.start(destination, "/size", "key", "" + (largest + 1)).join())
          .isEqualTo("oversized 200");
      assertThat(caller.start(destination, "/size", "key", "" + largest).join())
          .hasSize("200 ".length() + largest);

      provider.release();
      assertEachEchoes(bystander);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLargeRequestArrivesWhole(Wire wire) throws Exception {
    String body = "0123456789".repeat(50_000);
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      assertThat(caller.start(provider.destination(), "/charges", "key", body).join())
          .isEqualTo("200 POST /v1/charges key " + body);
    }
  }

  @ParameterizedTest
  @EnumSource
  void neitherAPathNorAKeyCanBreakOutOfItsRequest(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      assertThat(caller.start(provider.destination(), "/é a\r\n?b=%20#", "k\r\nX: %", "{}").join())
          .isEqualTo("200 POST /v1/%C3%A9%20a%0D%0A?b=%20%23 k%0D%0AX:%20%25 {}");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aConnectionThatTheServerClosedIsReplacedAndARefusedOneFailsAtOnce(Wire wire)
      throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      var destination = provider.destination().withTimeout(PATIENCE);
      caller.call(destination, "/charges");
      provider.hangUp();
      await().until(() -> provider.connected() == 0);
      await().until(() -> caller.call(destination, "/charges").equals(ECHO));

      provider.stopListening();
      provider.hangUp();

      await().until(() -> caller.call(destination, "/charges").contains("refused"));
    }
  }

  @Test
  void afterAGoAwayCallsUnderWayFinishAndNewOnesGoElsewhere() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2, certificate);
        var caller = caller()) {
      var calls = startHeld(caller, provider.destination(), 3);
      await().until(() -> provider.held.size() == 3);

      provider.hangUp();
      await().until(() -> caller.call(provider.destination(), "/charges").equals(ECHO));
      provider.release();

      assertEachEchoes(calls);
      assertThat(provider.accepted).hasValue(2);
      await().until(() -> provider.connected() == 1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_TLS", "HTTP_2_TLS"})
  void aCertificateForAnotherHostOrFromAStrangerIsRefused(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var trusting = caller();
        var stranger = new Caller()) {
      assertThat(trusting.call(provider.destination("other.test"), "/charges"))
          .startsWith("failed")
          .contains("other.test");
      assertThat(stranger.call(provider.destination(), "/charges"))
          .startsWith("failed")
          .contains("certification path");
    }
  }

  @Test
  void aNameThatHangsOrIsUnknownFailsItsCallsAndDelaysNoOthers() throws Exception {
    var never = new CompletableFuture<InetAddress[]>();
    Dialer.Resolver resolver =
        host ->
            switch (host) {
              case "hangs.test" -> never.join();
              case "unknown.test" -> throw new UnknownHostException(host);
              default -> Caller.LOOPBACK.resolve(host);
            };
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 100, resolver, new OutsideTls(null))) {
      var hanging = provider.destination("hangs.test").withTimeout(Duration.ofMillis(300));

      assertThat(caller.call(hanging, "/charges")).startsWith("failed: timed out");
      assertThat(caller.call(provider.destination("unknown.test"), "/charges"))
          .isEqualTo("failed: unknown.test");
      assertThat(caller.call(provider.destination(), "/charges")).isEqualTo(ECHO);
    } finally {
      never.cancel(false);
    }
  }

  @ParameterizedTest
  @EnumSource
  void theLoopIsToldForHowLongAnAnswerMayHaveGoneUnread(Wire wire) throws Exception {
    var stalledAtNanos = new CompletableFuture<Long>();
    var wake = new CompletableFuture<Boolean>();
    CallTransport.Room stalling =
        _ -> {
          stalledAtNanos.complete(System.nanoTime());
          return wake.join();
        };
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(PATIENCE);
      var held = startHeld(caller, destination, 1);
      await().atMost(PATIENCE).until(() -> provider.held.size() == 1);
      byte[] size = "600".getBytes(UTF_8);
      var unread = caller.start(new Attempt(destination, "/size", "key", size, null, stalling));
      try {
        long sinceNanos = stalledAtNanos.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        for (int i = 0; i < 100; i++) {
          long stalledNanos = System.nanoTime() - sinceNanos;
          assertThat(caller.unreadNanos(destination)).isGreaterThanOrEqualTo(stalledNanos);
        }
      } finally {
        wake.complete(true);
      }
      long wokenAtNanos = System.nanoTime();
      await()
          .atMost(PATIENCE)
          .until(() -> {
            long askedAtNanos = System.nanoTime();
            return caller.unreadNanos(destination) < askedAtNanos - wokenAtNanos;
          });

      assertThat(unread).isDone();
      provider.release();
      assertEachEchoes(held);
      assertThat(caller.unreadNanos(destination)).isZero();
    }
  }

  @Test
  void aHostsNextAddressIsTriedAfterOneFails() throws Exception {
    InetAddress[] addresses = {InetAddress.ofLiteral("::1"), InetAddress.getLoopbackAddress()};
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 100, _ -> addresses, new OutsideTls(null))) {
      assertThat(caller.call(provider.destination(), "/charges")).startsWith("failed");
      assertThat(caller.call(provider.destination(), "/charges")).isEqualTo(ECHO);
    }
  }

  @Test
  void connectionsToAnAddressThatKeepsFailingAreLeftForTheNamesNextOne() throws Exception {
    InetAddress[] addresses = {
      InetAddress.ofLiteral("127.0.0.2"), InetAddress.getLoopbackAddress()
    };
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 1, _ -> addresses, new OutsideTls(null))) {
      Destination destination = provider.destination().withTimeout(PATIENCE);
      var front =
          HttpServer.create(new InetSocketAddress(addresses[0], destination.url().getPort()), 0);
      front.createContext(
          "/",
          exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(503, -1);
            exchange.close();
          });
      front.start();
      try {
        assertThat(caller.call(destination, "/charges")).startsWith("503");

        await().atMost(PATIENCE).until(() -> caller.call(destination, "/charges").equals(ECHO));
      } finally {
        front.stop(0);
      }
    }
  }

  @Test
  void butNotIfThatOneCannotBeReached() throws Exception {
    InetAddress[] addresses = {
      InetAddress.getLoopbackAddress(), InetAddress.ofLiteral("127.0.0.2")
    };
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 1, _ -> addresses, new OutsideTls(null))) {
      Destination destination = provider.destination().withTimeout(PATIENCE);
      assertThat(caller.call(destination, "/busy")).isEqualTo("503 later");

      for (long start = System.nanoTime();
          System.nanoTime() - start < 1.1 * Failover.OUTAGE_NANOS;
          Thread.sleep(100)) {
        assertThat(caller.call(destination, "/busy")).isEqualTo("503 later");
      }

      assertThat(provider.accepted).hasValue(1);
    }
  }

  private static Caller caller() {
    return new Caller(1, 10_000, Caller.LOOPBACK, new OutsideTls(certificate.trust()));
  }

  private static List<CompletableFuture<String>> startHeld(
      Caller caller, Destination destination, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> caller.start(destination, "/held", "key" + i, "[" + i + "]"))
        .toList();
  }

  private static void assertEachEchoes(List<CompletableFuture<String>> calls) {
    for (int i = 0; i < calls.size(); i++) {
      assertThat(calls.get(i).join()).isEqualTo("200 POST /v1/held key%d [%<d]".formatted(i));
    }
  }
}
