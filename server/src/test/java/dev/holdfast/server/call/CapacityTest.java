package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Destination;
import dev.holdfast.server.call.Provider.Wire;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapacityTest {
  private static final Duration PATIENCE = Duration.ofSeconds(50);
  private static Certificate certificate;

  @BeforeAll
  static void makeACertificate(@TempDir Path folder) throws Exception {
    certificate = Certificate.forHost(Provider.HOST, folder);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aServicesLimitIsFoundAndCallsBeyondItCanBeRecalled(int threads) throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(threads, 10_000, Caller.LOOPBACK, new OutsideTls(null))) {
      Destination service = serviceAt(provider);
      var carried = start(caller, service, 3);
      await().atMost(PATIENCE).until(() -> provider.held.size() == 3);
      provider.stopListening();

      var waiting = start(caller, service, 5);
      await().atMost(PATIENCE).until(() -> caller.capacity(service) == 3);
      caller.recall(service);
      assertThat(waiting).map(CompletableFuture::join).containsOnly("RECALLED");

      provider.release();
      assertThat(carried).map(CompletableFuture::join).containsOnly("200");
      assertThat(caller.kindOf(service, "/charges").join()).isEqualTo("200");
    }
  }

  @Test
  void aLackOfSocketsIsALimitTooWhoseEndIsFoundByAsking() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller()) {
      Destination service = serviceAt(provider);
      while (caller.sockets.hasRoomForCall()) {
        caller.sockets.take();
      }
      int few = Pool.CONNECTIONS_ASSURED;
      start(caller, service, few + 1);
      await().atMost(PATIENCE).until(() -> caller.capacity(service) == few);

      IntStream.range(0, 1000).forEach(_ -> caller.sockets.giveBack());
      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> {
            caller.askForMore(service);
            assertThat(caller.capacity(service)).isBetween(2 * few, 4 * few);
          });
    }
  }

  @Test
  void aLimitOutlastsIdleConnectionsButNotAnOutageOrAQuietMinute() {
    var capacity = new Capacity();
    capacity.onOpened(1);
    capacity.onOpened(1);
    capacity.onDenied(0, 0);
    capacity.onClosed();
    capacity.onClosed();
    assertThat(capacity.attempts(0)).isEqualTo(2);
    assertThat(capacity.attempts(Duration.ofMinutes(1).toNanos())).isEqualTo(Integer.MAX_VALUE);

    capacity.onDenied(0, 0);
    assertThat(capacity.attempts(0)).isEqualTo(Integer.MAX_VALUE);
  }

  private static Destination serviceAt(Provider provider) {
    return provider.destination().withConcurrency(8192).withTimeout(PATIENCE);
  }

  private static List<CompletableFuture<String>> start(Caller caller, Destination to, int calls) {
    var started = IntStream.range(0, calls).mapToObj(_ -> caller.kindOf(to, "/held")).toList();
    caller.flush();
    return started;
  }
}
