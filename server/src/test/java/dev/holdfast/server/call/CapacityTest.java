package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Destination;
import dev.holdfast.server.call.Provider.Wire;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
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
  void theLimitOfAServiceThatIsSlowToDenyIsFoundToo() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller()) {
      provider.denialMillis = 200;
      Destination service = fill(provider, caller, 3);

      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> {
            start(caller, service, 2);
            assertThat(caller.capacity(service)).isEqualTo(3);
          });
    }
  }

  @Test
  void andOfOneThatIsTooSlowForThatOnceCallsHaveBeenLostButOnlyWhileItAnswers() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller()) {
      Destination service = serviceAt(provider);
      loseCallsOnNewConnections(provider, caller);
      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> {
            IntStream.range(0, 20).forEach(i -> caller.start(service, "/", "k" + i, "{}"));
            assertThat(caller.capacity(service)).isLessThanOrEqualTo(3 + 2);
          });

      provider.connectionsMax = Integer.MAX_VALUE;
      start(caller, service, 100);

      await()
          .atMost(PATIENCE.dividedBy(2))
          .untilAsserted(() -> {
            caller.askForMore(service);
            assertThat(provider.held.size()).isGreaterThanOrEqualTo(100);
          });
    }
  }

  @Test
  void aServiceThatClosesEveryConnectionShutsANodeOutUntilItLetsOneIn() {
    var capacity = new Capacity();
    capacity.onDenied(0);
    assertThat(capacity.isShutOut()).as("one that does not listen").isFalse();

    capacity.onServiceFull(0);
    assertThat(capacity.isShutOut()).isTrue();

    capacity.onOpened(1);
    capacity.onServiceFull(0);
    assertThat(capacity.isShutOut()).isFalse();
  }

  @Test
  void aNodeThatFillsAServiceLeavesRoomForItsSuccessor() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var owner = new Caller();
        var successor = new Caller()) {
      Destination service = fill(provider, owner, 32);

      overfill(provider, owner, 30);

      assertThat(successor.kindOf(service, "/charges").join()).isEqualTo("200");
    }
  }

  @Test
  void andDoesSoEvenWhileItSearchesForMore() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var owner = new Caller()) {
      Destination service = fill(provider, owner, 32);
      overfill(provider, owner, 30);

      provider.denialMillis = PATIENCE.toMillis();

      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> {
            owner.askForMore(service);
            assertThat(provider.connected()).as("the known bug").isEqualTo(32);
          });
    }
    Assumptions.abort("known bug: journal/bugs/a-paused-owner-kept-every-connection.md");
  }

  @Test
  void atAFullServiceANodeKeepsOnlyTheConnectionsThatItsLoadNeeds() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller()) {
      fill(provider, caller, 48);
      overfill(provider, caller, 45);

      IntStream.range(20, 45).forEach(_ -> provider.held.remove().run());

      await().atMost(PATIENCE).until(() -> provider.connected() == 25);
    }
  }

  @Test
  void roomIsLeftOnceHoweverOftenAServiceDeniesAndAgainIfASearchTakesIt() {
    var capacity = new Capacity();
    IntStream.range(0, 1000).forEach(_ -> capacity.onOpened(1));
    capacity.onServiceFull(0);
    assertThat(giveBack(capacity)).isEqualTo(16);

    capacity.onServiceFull(2);
    assertThat(giveBack(capacity)).isZero();

    capacity.onOpened(1);
    capacity.leaveRoomIfFullSince(1);
    assertThat(giveBack(capacity)).as("dialed before the denial").isOne();
    assertThat(capacity.attempts(2)).isEqualTo(984);

    capacity.onOpened(1);
    capacity.leaveRoomIfFullSince(3);
    assertThat(capacity.attempts(3)).as("dialed after it").isEqualTo(985);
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
  void aLimitRisesBeyondWhatThePoolsThatMetItMayOpen() throws Exception {
    int few = Pool.CONNECTIONS_ASSURED;
    int forEachPool = 3 * few;
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(2, 2 * forEachPool, Caller.LOOPBACK, new OutsideTls(null))) {
      Destination service = serviceAt(provider);
      while (caller.sockets.hasRoomForCall()) {
        caller.sockets.take();
      }
      start(caller, service, few + 1);
      await().atMost(PATIENCE).until(() -> caller.capacity(service) == few);

      IntStream.range(0, 1000).forEach(_ -> caller.sockets.giveBack());

      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> {
            caller.askForMore(service);
            assertThat(caller.capacity(service)).isBetween(3 * few, 4 * few);
          });
      start(caller, service, few);
      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> {
            caller.askForMore(service);
            assertThat(caller.capacity(service)).isEqualTo(2 * forEachPool);
          });
    }
  }

  @Test
  void aLargePoolThatFallsIdleShrinksEvenBetweenBursts() throws Exception {
    int many = Pool.DESERTED_MIN + 50;
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller()) {
      await()
          .atMost(PATIENCE)
          .until(() -> {
            var burst = start(caller, serviceAt(provider), many);
            await().atMost(PATIENCE).until(() -> provider.held.size() == many);
            provider.release();
            burst.forEach(CompletableFuture::join);
            Thread.sleep(Duration.ofNanos(Pool.SURPLUS_IDLE_NANOS / 3));
            return provider.connected() <= Pool.DESERTED_MIN;
          });
    }
  }

  @Test
  void aSearchForMoreRestsOnlyWhileItsConnectionsLieIdle() {
    var capacity = new Capacity();
    IntStream.range(0, 500).forEach(_ -> capacity.onOpened(1));
    capacity.onDenied(0);
    long secondLater = Duration.ofSeconds(1).toNanos();

    assertThat(capacity.mayHaveRisen(250, 1, secondLater)).isFalse();
    assertThat(capacity.mayHaveRisen(490, 1, secondLater)).isTrue();
  }

  @Test
  void aLimitOutlastsIdleConnectionsButNotAnOutageOrAQuietMinute() {
    var capacity = new Capacity();
    capacity.onOpened(1);
    capacity.onOpened(1);
    capacity.onDenied(0);
    capacity.onClosed();
    capacity.onClosed();
    assertThat(capacity.attempts(0)).isEqualTo(2);
    assertThat(capacity.attempts(Duration.ofMinutes(1).toNanos())).isEqualTo(Integer.MAX_VALUE);

    capacity.onDenied(0);
    assertThat(capacity.attempts(0)).isEqualTo(Integer.MAX_VALUE);
  }

  private static void loseCallsOnNewConnections(Provider provider, Caller caller) {
    Destination service = serviceAt(provider);
    provider.denialMillis = 1500;
    provider.connectionsMax = 3;
    var first = start(caller, service, 3);
    await().atMost(PATIENCE).until(() -> provider.held.size() == 3);
    provider.release();
    first.forEach(CompletableFuture::join);
    var carried = start(caller, service, 3);
    await().atMost(PATIENCE).until(() -> provider.held.size() == 3);
    var lost = IntStream.range(0, 20).mapToObj(i -> caller.start(service, "/", "k" + i, "{}"));
    assertThat(lost.toList()).map(CompletableFuture::join).allMatch(it -> it.startsWith("failed"));
    provider.release();
    carried.forEach(CompletableFuture::join);
  }

  private static int giveBack(Capacity capacity) {
    int closed = 0;
    while (capacity.tryGiveBack()) {
      capacity.onClosed();
      closed++;
    }
    return closed;
  }

  private static Destination fill(Provider provider, Caller caller, int connections) {
    Destination service = serviceAt(provider);
    provider.connectionsMax = connections;
    start(caller, service, connections);
    await().atMost(PATIENCE).until(() -> provider.held.size() == connections);
    return service;
  }

  /** Keeps one call too many under way, and sees the caller keep only so many connections. */
  private static void overfill(Provider provider, Caller caller, int kept) {
    Destination service = serviceAt(provider);
    var extra = new AtomicReference<>(CompletableFuture.completedFuture(""));
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> {
          if (extra.get().isDone()) {
            extra.set(start(caller, service, 1).getFirst());
          }
          assertThat(caller.capacity(service)).isEqualTo(kept);
        });
    caller.recall(service);
    extra.get().join();

    int allowed = provider.connectionsMax;
    provider.connectionsMax = 0; // A last dial may still be on its way.
    IntStream.range(kept, allowed).forEach(_ -> provider.held.remove().run());
    await().atMost(PATIENCE).until(() -> provider.connected() == kept);
    provider.connectionsMax = allowed;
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
