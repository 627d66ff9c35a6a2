package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Destination;
import dev.holdfast.server.call.Provider.Wire;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One bad call harms no other. */
class SoloCallsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(50);
  private static final String LONG_QUERY = "?q=" + "z".repeat(5000);

  private static Certificate certificate;

  private final Caller caller = new Caller();
  private Provider provider;
  private Destination service;

  @BeforeAll
  static void makeACertificate(@TempDir Path folder) throws Exception {
    certificate = Certificate.forHost(Provider.HOST, folder);
  }

  @BeforeEach
  void start() throws Exception {
    provider = new Provider(Wire.HTTP_2, certificate);
    service = provider.destination().withTimeout(PATIENCE);
  }

  @AfterEach
  void stop() {
    caller.close();
    provider.close();
  }

  @Test
  void longCallsNeverBreakAnothersConnectionHoweverManyTheyAre() {
    var other = startHeldCall();

    var outcomes =
        Stream.generate(() -> caller.kindOf(service, "/break" + LONG_QUERY)).limit(50).toList();
    assertThat(outcomes).map(CompletableFuture::join).isSubsetOf("BROKEN", "WITHDRAWN");
    provider.release();

    assertThat(other.join()).startsWith("200");
    await().atMost(PATIENCE).until(() -> caller.sockets.taken() <= 1);
  }

  @Test
  void aCallUnderWhichTwoConnectionsHaveBrokenGoesAlone() {
    caller.call(service, "/break");
    caller.call(service, "/break");
    var other = startHeldCall();

    assertThat(caller.call(service, "/break")).startsWith("failed");
    provider.release();

    assertThat(other.join()).startsWith("200");
  }

  @Test
  void callsOfALengthThatTheServiceHasTakenShareAConnection() {
    for (int i = 0; i < 5; i++) {
      assertThat(caller.call(service, "/search" + LONG_QUERY)).startsWith("200");
    }

    assertThat(provider.accepted).hasValue(2);
  }

  @Test
  void whereNoFurtherConnectionOpensALongCallSharesUnlessOneHasJustFailed() {
    assertThat(caller.call(service, "/search")).startsWith("200");
    provider.full = true;

    assertThat(caller.call(service, "/search" + LONG_QUERY)).startsWith("200");
    assertThat(caller.kindOf(service, "/break" + LONG_QUERY + "z".repeat(9)).join())
        .isEqualTo("BROKEN");

    provider.full = false;
    var other = startHeldCall();
    provider.full = true;
    assertThat(caller.kindOf(service, "/break" + LONG_QUERY + "z".repeat(9)).join())
        .isEqualTo("UNSENT");
    provider.release();
    assertThat(other.join()).startsWith("200");
  }

  private CompletableFuture<String> startHeldCall() {
    var outcome = caller.start(service, "/held", "another key", "{}");
    await().atMost(PATIENCE).until(() -> provider.held.size() == 1);
    return outcome;
  }
}
