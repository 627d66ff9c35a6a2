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
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A name has two addresses. Most tests wait out the ten seconds after which the second is tried.
 */
class FailoverTest {
  private static final InetAddress FIRST = InetAddress.getLoopbackAddress();
  private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.2");
  private static final Duration PATIENCE = Duration.ofSeconds(100);
  private static final int HANG_UP = 0;

  private final Queue<HttpServer> servers = new ConcurrentLinkedQueue<>();
  private final Queue<String> askedAtSecond = new ConcurrentLinkedQueue<>();
  private final AtomicReference<InetAddress[]> name =
      new AtomicReference<>(new InetAddress[] {FIRST, SECOND});
  private final Semaphore lookUps = new Semaphore(1);
  private final AtomicInteger failedLookUps = new AtomicInteger();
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
  void eachAttemptIsOneRequestAndReportsHowThatOneEnded() throws IOException {
    var askedAtFirst = new AtomicInteger();
    serve(
        FIRST,
        _ -> {
          askedAtFirst.incrementAndGet();
          return HANG_UP;
        });
    serve(SECOND, _ -> 503);
    var kinds = new ConcurrentLinkedQueue<String>();

    await().atMost(PATIENCE).until(() -> kinds.add(kindOfCall()) && !askedAtSecond.isEmpty());

    assertThat(kinds).filteredOn("BROKEN"::equals).hasSize(askedAtFirst.get());
    assertThat(kinds).hasSize(askedAtFirst.get() + 1).endsWith("503");
    assertThat(kindOfCall()).as("the attempt after a trial that failed").isEqualTo("BROKEN");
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

  @Test
  void aBusyConnectionIsGivenUpOnceItsNameHasMovedThoughItsAddressStillAnswers()
      throws IOException {
    name.set(new InetAddress[] {FIRST});
    serve(FIRST, _ -> 200, false);
    serve(SECOND, _ -> 200, false);
    assertThat(call("charge")).startsWith("200");

    name.set(new InetAddress[] {SECOND});
    await()
        .atMost(PATIENCE)
        .until(() -> {
          assertThat(call("charge")).startsWith("200");
          return !askedAtSecond.isEmpty();
        });

    assertThat(call("next")).startsWith("200");
    assertThat(askedAtSecond).containsExactly("charge", "next");
  }

  @Test
  void aTrialThatIsAnsweredEndsTheConnectionsToTheFailingAddress() throws IOException {
    serve(FIRST, _ -> 503, false);
    serve(SECOND, _ -> 200);

    await().atMost(PATIENCE).until(() -> call("charge").startsWith("200"));

    assertThat(call("next")).startsWith("200");
    assertThat(askedAtSecond).containsExactly("charge", "next");
  }

  @Test
  void lookUpsThatFailCostNoOpenConnection() throws IOException {
    serve(FIRST, _ -> 200, false);
    assertThat(call("charge")).startsWith("200");

    name.set(null);

    await()
        .atMost(PATIENCE)
        .until(() -> {
          assertThat(call("charge")).startsWith("200");
          return failedLookUps.get() > 8;
        });
  }

  @ParameterizedTest
  @CsvSource({"503, 200, 200", "0, 200, 200", "503, 0, BROKEN"})
  void theFirstRepeatAfterAnOutagesTimeIsATrial(int first, int second, String kind)
      throws Exception {
    serve(FIRST, _ -> first);
    serve(SECOND, _ -> second);
    assertThat(kindOfCall()).isEqualTo(first == HANG_UP ? "BROKEN" : "503");

    waitOutPatience();

    assertThat(kindOfCall()).isEqualTo(kind);
    assertThat(call("next")).startsWith(second == 200 ? "200" : "503");
  }

  @Test
  void answersThatFindNoRoomAreNoOutage() throws Exception {
    serve(FIRST, _ -> 200);
    serve(SECOND, _ -> 200);
    bodyBytes = 2 * CallTransport.UNCHARGED_BYTES;
    var attempt = new Attempt(destination(), "/", "charge", new byte[0], null, _ -> false);
    assertThat(caller.start(attempt).join()).contains("no room");

    waitOutPatience();

    assertThat(caller.start(attempt).join()).contains("no room");
    assertThat(askedAtSecond).isEmpty();
  }

  @Test
  void anAnswerEndsTheOutageOfItsOwnAddressAlone() {
    var failover = new Failover();
    failover.onFailure(FIRST, "a", 0);
    failover.onFailure(SECOND, "a", 0);

    failover.onAnswer(FIRST);

    assertThat(failover.beginTrial("a", Failover.OUTAGE_NANOS - 1)).isNull();
    assertThat(failover.beginTrial("a", Failover.OUTAGE_NANOS)).isEqualTo(SECOND);
    assertThat(failover.beginTrial("a", Failover.OUTAGE_NANOS)).isNull();
  }

  @Test
  void aCallThatHasNotFailedIsATrialOnlyOnceManyOthersHave() {
    var failover = new Failover();
    for (int i = 0; i < Failover.CALLS_MAX; i++) {
      assertThat(failover.beginTrial("new", Failover.OUTAGE_NANOS)).isNull();
      failover.onFailure(FIRST, "old" + i, 0);
    }

    assertThat(failover.beginTrial("new", Failover.OUTAGE_NANOS)).isEqualTo(FIRST);
  }

  @Test
  void aTrialThatGetsNoConnectionGoesTheUsualWay() throws Exception {
    serve(FIRST, _ -> 503, false);
    assertThat(call("charge")).startsWith("503");
    lookUps.acquire();

    await()
        .atMost(PATIENCE)
        .until(() -> {
          long beganNanos = System.nanoTime();
          assertThat(call("charge")).startsWith("503");
          // The pool looks its name up all the time, so only the wait for a dial shows a trial.
          return System.nanoTime() - beganNanos >= PATIENCE.dividedBy(10).toNanos()
              && lookUps.hasQueuedThreads();
        });
  }

  private InetAddress[] lookUp() throws UnknownHostException {
    lookUps.acquireUninterruptibly();
    lookUps.release();
    InetAddress[] addresses = name.get();
    if (addresses == null) {
      failedLookUps.incrementAndGet();
      throw new UnknownHostException("the name server is down");
    }
    return addresses;
  }

  private static void waitOutPatience() throws InterruptedException {
    for (long start = System.nanoTime(); System.nanoTime() - start <= Failover.OUTAGE_NANOS; ) {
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
