package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Destination;
import dev.holdfast.server.call.Provider.Wire;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A service that serves one connection, and leaves twenty more open and unread. */
class UnheardTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration A_WHILE = Duration.ofSeconds(2);

  private final Caller caller = new Caller();
  private Provider provider;
  private Destination service;

  @BeforeEach
  void fillTheService(@TempDir Path folder) throws Exception {
    provider = new Provider(Wire.HTTP_1, Certificate.forHost(Provider.HOST, folder));
    service = provider.destination().withConcurrency(8192).withTimeout(PATIENCE);
    provider.connectionsMax = 1;
    provider.denialMillis = 2 * PATIENCE.toMillis();
  }

  @AfterEach
  void close() {
    caller.close();
    provider.close();
  }

  @Test
  void furtherCallsWaitForTheServedOneLongBeforeAnyTimeOut() {
    passIgnoredCallsTo("/");

    List<CompletableFuture<String>> later = start(50, "/");

    await()
        .atMost(PATIENCE.dividedBy(3))
        .until(() -> later.stream().filter(CompletableFuture::isDone).count() >= 50 - 2);
    assertThat(provider.accepted).hasValueLessThanOrEqualTo(21 + 2);
    assertThat(caller.capacity(service)).as("the ignored show no limit").isGreaterThan(1000);
  }

  @Test
  void newOnesAreOpenedAgainAsSoonAsSomeAreHeard() {
    passIgnoredCallsTo("/");
    provider.connectionsMax = Integer.MAX_VALUE;

    start(1, "/held");
    await().atMost(PATIENCE).until(() -> provider.held.size() == 1);
    List<CompletableFuture<String>> later = start(50, "/");

    await()
        .atMost(PATIENCE.dividedBy(3))
        .until(() -> later.stream().allMatch(CompletableFuture::isDone));
  }

  @Test
  void callsToAnotherPathMayHangForTheirOwnSake() {
    passIgnoredCallsTo("/refund");
    int before = provider.accepted.get();

    start(50, "/held");

    await().atMost(PATIENCE.dividedBy(3)).until(() -> provider.accepted.get() > before + 2);
  }

  /** Expected to fail. */
  @Test
  void soDoThoseOfTheFirstBurst() {
    caller.call(service, "/");
    List<CompletableFuture<String>> burst = start(20, "/held");
    await().atMost(PATIENCE).until(() -> provider.accepted.get() > 1 + 2);

    provider.release();

    await("the known bug still shows")
        .during(A_WHILE)
        .until(() -> burst.stream().filter(CompletableFuture::isDone).count() <= 1);
    Assumptions.abort("known bug: journal/bugs/ignored-connections-lost-holds.md");
  }

  private void passIgnoredCallsTo(String path) {
    caller.call(service, "/");
    CompletableFuture<String> carried = start(1, "/held").getFirst();
    await().atMost(PATIENCE).until(() -> provider.held.size() == 1);
    List<CompletableFuture<String>> ignored = start(20, path);
    await().atMost(PATIENCE).until(() -> provider.accepted.get() == 21);
    await().during(A_WHILE).until(() -> ignored.stream().noneMatch(CompletableFuture::isDone));
    provider.release();
    carried.join();
    caller.call(service, "/");
  }

  private List<CompletableFuture<String>> start(int calls, String path) {
    return Stream.generate(() -> caller.start(service, path, "key", "{}")).limit(calls).toList();
  }
}
