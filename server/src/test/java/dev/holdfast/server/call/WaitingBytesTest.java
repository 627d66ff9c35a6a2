package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.server.call.Provider.Wire;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A2 and A6, for requests that a connection cannot take at once, or that it keeps for long. */
class WaitingBytesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final AtomicInteger begun = new AtomicInteger();
  private final AtomicInteger refusedEnds = new AtomicInteger();
  private volatile boolean mayBegin = true;
  private volatile boolean mayFinish = true;

  private final CallTransport.Leave leave =
      new CallTransport.Leave() {
        @Override
        public boolean getAsBoolean() {
          return mayBegin && begun.incrementAndGet() > 0;
        }

        @Override
        public boolean mayFinish() {
          return mayFinish || refusedEnds.incrementAndGet() < 0;
        }
      };

  @Test
  void noRequestThatWaitedForAWindowLeavesOnceItIsUnwanted() throws Exception {
    try (var service = new BareHttp2Service(true);
        var caller = new Caller()) {
      var calls =
          start(caller, service.destination().withTimeout(Duration.ofSeconds(5)), 300, 1000);
      await()
          .atMost(PATIENCE)
          .until(() -> service.bodyBytes.get() == BareHttp2Service.FIRST_WINDOW_BYTES);

      mayBegin = false;
      mayFinish = false;
      service.openWindow();

      assertThat(calls).map(CompletableFuture::join).contains("WITHDRAWN");
      assertThat(service.requests).hasSize(BareHttp2Service.FIRST_WINDOW_BYTES / 1000);
    }
  }

  @Test
  void thoseThatAreStillWantedAllLeave() throws Exception {
    try (var service = new BareHttp2Service(true);
        var caller = new Caller()) {
      var calls = start(caller, service.destination().withTimeout(PATIENCE), 300, 1000);
      await().atMost(PATIENCE).until(() -> !service.requests.isEmpty());

      service.openWindow();
      await().atMost(PATIENCE).until(() -> service.requests.size() == 300);
      service.requests.forEach(service::approve);

      assertThat(calls).map(CompletableFuture::join).containsOnly("200");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLargeRequestIsDecidedAgainBeforeItsLastByte(Wire wire, @TempDir Path folder)
      throws Exception {
    var certificate = Certificate.forHost(Provider.HOST, folder);
    try (var provider = new Provider(wire, certificate);
        var caller = new Caller(1, 100, Caller.LOOPBACK, new OutsideTls(certificate.trust()))) {
      mayFinish = false;
      var call = start(caller, provider.destination().withTimeout(PATIENCE), 1, 500_000).getFirst();
      await().atMost(PATIENCE).until(() -> refusedEnds.get() > 20 || !provider.held.isEmpty());
      assertThat(provider.held).isEmpty();

      mayFinish = true;
      await().atMost(PATIENCE).until(() -> !provider.held.isEmpty());
      provider.release();

      assertThat(call.join()).isEqualTo("200");
    }
  }

  @Test
  void aFullSocketTakesNoMoreCallsAndItsSilenceIsNoBreak() throws Exception {
    try (var service = new BareHttp2Service(false);
        var caller = new Caller()) {
      var calls =
          start(caller, service.destination().withTimeout(Duration.ofSeconds(3)), 4000, 8000);
      service.openWindow();

      assertThat(calls).map(CompletableFuture::join).containsOnly("SILENT", "UNSENT");
      assertThat(begun).hasValueLessThan(2000);
    }
  }

  /** Work that grew with the square of these calls would take many minutes. */
  @Test
  void aHundredThousandOverdueCallsAreAnsweredWithoutStoppingTheThread() throws Exception {
    try (var service = new BareHttp2Service(true);
        var caller = new Caller()) {
      Destination destination = service.destination().withTimeout(Duration.ofSeconds(10));
      var overdue = start(caller, destination, 100_000, 0);
      var last = start(caller, destination.withTimeout(PATIENCE), 1, 0).getFirst();
      await().atMost(PATIENCE).until(() -> service.requests.size() == 100_001);
      await().atMost(PATIENCE).until(() -> overdue.getFirst().isDone());
      Thread.sleep(3000); // Nothing shows when the rest have become overdue.

      service.requests.forEach(service::approve);

      assertThat(last.join()).isEqualTo("200");
      assertThat(overdue).map(CompletableFuture::join).containsOnly("200", "SILENT");
    }
  }

  private List<CompletableFuture<String>> start(
      Caller caller, Destination destination, int count, int bytes) {
    var attempt =
        new Attempt(destination, "/held", "key", new byte[bytes], null, _ -> true, null, leave);
    return Stream.generate(() -> caller.start(attempt, Caller::kindOf)).limit(count).toList();
  }
}
