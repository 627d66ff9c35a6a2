package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/**
 * A name has two addresses. Each test waits out the ten seconds after which the second is tried.
 */
class ScoutTest {
  private static final InetAddress FIRST = InetAddress.getLoopbackAddress();
  private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.2");
  private static final Duration PATIENCE = Duration.ofSeconds(100);
  private static final int HANG_UP = 0;

  private final Queue<HttpServer> servers = new ConcurrentLinkedQueue<>();
  private final Queue<String> askedAtSecond = new ConcurrentLinkedQueue<>();
  private final AtomicReference<InetAddress[]> name =
      new AtomicReference<>(new InetAddress[] {FIRST, SECOND});
  private final Semaphore lookUps = new Semaphore(1);
  private final Caller caller = new Caller(1, 10, _ -> lookUp(), new OutsideTls(null));
  private int port;
  private volatile int bodyBytes;

  @AfterEach
  void stop() throws Exception {
    lookUps.release();
    caller.close();
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void oneCallThatIsAlwaysRefusedMovesNoOtherToAStandby() throws IOException {
    serve(FIRST, key -> key.equals("refund") ? 500 : 200);
    serve(SECOND, _ -> 503);

    await().atMost(PATIENCE).until(() -> !call("refund").isEmpty() && !askedAtSecond.isEmpty());

    assertThat(call("charge")).startsWith("200");
    assertThat(askedAtSecond).containsOnly("refund");
  }

  @Test
  void aRefusalAtTheOtherAddressDoesNotHideThatACallMayHaveBeenActedOn() throws IOException {
    serve(FIRST, _ -> HANG_UP);
    serve(SECOND, _ -> 503);

    await()
        .atMost(PATIENCE)
        .until(() -> {
          assertThat(call("charge")).startsWith("failed");
          return !askedAtSecond.isEmpty();
        });
  }

  @Test
  void callsFollowANameThatHasMovedAndNoAnswerThereIsDropped() throws IOException {
    name.set(new InetAddress[] {FIRST});
    serve(FIRST, _ -> 503, false);
    serve(SECOND, _ -> 200);
    assertThat(call("charge")).startsWith("503");

    name.set(new InetAddress[] {SECOND});
    await().atMost(PATIENCE).until(() -> call("charge").startsWith("200"));

    assertThat(call("next")).startsWith("200");
    assertThat(askedAtSecond).containsExactly("charge", "next");
  }

  /** One call, repeated seldom, would find a connection made for it beforehand closed as idle. */
  @Test
  void theCallThatBeginsATrialIsTheOneThatIsTriedAgain() throws Exception {
    serve(FIRST, _ -> 503);
    serve(SECOND, _ -> 200);
    assertThat(call("charge")).startsWith("503");

    waitOutPatience();

    assertThat(call("charge")).startsWith("200");
    assertThat(caller.takeSecondTries(destination())).isOne();
    assertThat(caller.takeSecondTries(destination())).isZero();
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void onePermitOfTheRateSendsOneRequest() throws Exception {
    var askedAtFirst = new AtomicInteger();
    serve(
        FIRST,
        _ -> {
          askedAtFirst.incrementAndGet();
          return 503;
        });
    serve(SECOND, _ -> 200);
    Destination slow = destination().withRatePerSecond(1);
    assertThat(caller.start(slow, "/", "charge", "{}").join()).startsWith("503");
    waitOutPatience();
    askedAtFirst.set(0);

    // The dispatcher takes one permit for each attempt that it gives to the transport.
    caller.start(slow, "/", "charge", "{}").join();

    assertThat(askedAtFirst.get() + askedAtSecond.size()).as("the known bug is gone").isEqualTo(2);
    Assumptions.abort("known bug: journal/bugs/second-tries-passed-the-rate.md");
  }

  /** Until the runtime hears that an answer was let go, a timer may pass it. */
  @Test
  void anAnswerThatFindsNoRoomIsNotHeldBackForATrial() throws Exception {
    var status = new AtomicInteger(503);
    serve(FIRST, _ -> status.get());
    serve(SECOND, _ -> 200);
    assertThat(call("charge")).startsWith("503");
    waitOutPatience();
    status.set(200);
    bodyBytes = 2 * CallTransport.UNCHARGED_BYTES;

    var attempt = new Attempt(destination(), "/", "charge", new byte[0], null, _ -> false);

    assertThat(caller.start(attempt).join()).contains("no room");
    assertThat(askedAtSecond).isEmpty();
  }

  /** Until the runtime hears that an answer may have been missed, a timer may pass it. */
  @Test
  void aBrokenAttemptIsReportedWithoutWaitingForItsSecondTry() throws Exception {
    var answer = new CompletableFuture<Integer>();
    serve(FIRST, _ -> HANG_UP);
    serve(SECOND, _ -> answer.join());
    assertThat(kindOfCall()).isEqualTo("BROKEN");
    waitOutPatience();

    try {
      assertThat(kindOfCall()).isEqualTo("BROKEN");
      await().atMost(PATIENCE).until(() -> !askedAtSecond.isEmpty());
    } finally {
      answer.complete(200);
    }

    await().atMost(PATIENCE).until(() -> kindOfCall().equals("200"));
  }

  @Test
  void aRefusalDoesNotHideThatItsSecondTryBroke() throws Exception {
    serve(FIRST, _ -> 503);
    serve(SECOND, _ -> HANG_UP);
    assertThat(kindOfCall()).isEqualTo("503");
    waitOutPatience();

    assertThat(kindOfCall()).isEqualTo("BROKEN");
  }

  @Test
  void thatCallIsReportedWithoutATrialIfNoConnectionComes() throws Exception {
    serve(FIRST, _ -> 503, false);
    assertThat(call("charge")).startsWith("503");
    lookUps.acquire();

    await()
        .atMost(PATIENCE)
        .until(() -> {
          assertThat(call("charge")).startsWith("503");
          return lookUps.hasQueuedThreads();
        });
  }

  private InetAddress[] lookUp() {
    lookUps.acquireUninterruptibly();
    lookUps.release();
    return name.get();
  }

  private static void waitOutPatience() throws InterruptedException {
    for (long start = System.nanoTime(); System.nanoTime() - start <= Outages.PATIENCE_NANOS; ) {
      Thread.sleep(100);
    }
  }

  private Destination destination() {
    return Destination.at("pay", URI.create("http://pay.test:" + port)).withTimeout(PATIENCE);
  }

  private String kindOfCall() {
    return caller.kindOf(destination(), "/").join();
  }

  private String call(String key) {
    return caller.start(destination(), "/", key, "{}").join();
  }

  private void serve(InetAddress address, ToIntFunction<String> statusByKey) throws IOException {
    serve(address, statusByKey, true);
  }

  /** Closing after each response makes every call show where a dial goes. */
  private void serve(InetAddress address, ToIntFunction<String> statusByKey, boolean closes)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(address, port), 0);
    port = server.getAddress().getPort();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
            if (address.equals(SECOND)) {
              askedAtSecond.add(key);
            }
            if (closes) {
              exchange.getResponseHeaders().set("Connection", "close");
            }
            int status = statusByKey.applyAsInt(key);
            if (status != HANG_UP) {
              exchange.sendResponseHeaders(status, bodyBytes == 0 ? -1 : bodyBytes);
              exchange.getResponseBody().write(new byte[bodyBytes]);
            }
          }
        });
    server.start();
    servers.add(server);
  }
}
