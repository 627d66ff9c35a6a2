package dev.holdfast.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.holdfast.host.security.Tls;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.server.Mutations;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.SocketBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HttpServerTest {
  private static final int BODY_MAX = 100_000;
  private static final int DEPTH_MAX = 4;
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final String HANDSHAKE =
      " HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n";
  private static final String POST = "POST /echo HTTP/1.1\r\n";

  private final BlockingQueue<Runnable> deferred = new LinkedBlockingQueue<>();
  private final AtomicInteger served = new AtomicInteger();
  private final List<AutoCloseable> opened = new ArrayList<>();
  private HttpServer server;

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrderWhateverOrderTheyEndIn() throws Exception {
    RawClient client = start().get("/later/1").get("/later/2").get("/now");
    Runnable first = deferred.take();
    deferred.take().run();
    first.run();

    for (String target : List.of("/later/1", "/later/2", "/now")) {
      assertThat(client.read().body()).isEqualTo(target);
    }
  }

  @Test
  void aPipelinedChangeRunsAfterWhatCameBeforeItAndBeforeWhatFollows() throws Exception {
    List<String> methods = List.of("GET", "POST", "DELETE", "GET");
    RawClient client =
        start()
            .send(
                methods.stream()
                    .map(it -> it + " /later/x HTTP/1.1\r\n\r\n")
                    .collect(Collectors.joining()));

    for (int answered = 0; answered < methods.size(); answered++) {
      Runnable next = deferred.take();
      assertThat(deferred.poll(100, TimeUnit.MILLISECONDS)).isNull();
      next.run();
      assertThat(client.read().status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {204, 205, 304})
  void aStatusThatForbidsABodyPutsNoBytesBeforeTheNextAnswer(int status) throws Exception {
    RawClient client = start().get("/status/" + status).get("/next");

    assertThat(client.readHead().status()).isEqualTo(status);
    assertThat(new String(client.in.readNBytes(12), ISO_8859_1)).isEqualTo("HTTP/1.1 200");
  }

  /** If the node found a request's end elsewhere than a proxy did, their answers would shift. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Transfer-Encoding: gzip",
        "Transfer-Encoding: chunked, gzip",
        "Transfer-Encoding: chunked\r\nContent-Length: 5",
        "Content-Length: 0\r\nContent-Length: 5"
      })
  void aRequestWhoseEndIsInDoubtEndsItsConnection(String headers) throws Exception {
    RawClient client = start().send(POST + headers + "\r\n\r\n0\r\n\r\n").get("/next");

    assertRefused(client, 400, "bad_request");
  }

  @Test
  void soDoesAnObsoleteHandshakeThatWouldSwallowTheStartOfTheNextRequest() throws Exception {
    String draft = "GET / HTTP/1.1\r\nSec-WebSocket-Key1: 1\r\nSec-WebSocket-Key2: 2\r\n\r\n";
    RawClient client = start().send(draft + "PROPFIND" + POST + "\r\n");

    assertRefused(client, 400, "bad_request");
    assertThat(served).hasValue(0);
  }

  @Test
  void whatFollowsAHandshakeIsNotServed() throws Exception {
    RawClient client = start().get("/later/1").send("GET /upgrade" + HANDSHAKE + POST + "\r\n");
    deferred.take().run();

    assertThat(client.read().body()).isEqualTo("/later/1");
    assertThat(new String(client.in.readNBytes(4), ISO_8859_1)).isEqualTo("mine");
    assertThat(served).hasValue(2);
  }

  @Test
  void notEvenIfTheHandshakeIsRefused() throws Exception {
    RawClient client = start().send("GET /busy" + HANDSHAKE + POST + "\r\n");

    assertThat(client.read().headers()).containsEntry("connection", "close");
    assertThat(client.isAtEnd()).isTrue();
    assertThat(served).hasValue(1);
  }

  @Test
  void anOfferOfHttp2LeavesTheConnectionAsItWas() throws Exception {
    RawClient client = start().send("GET /a" + HANDSHAKE.replace("websocket", "h2c")).get("/b");

    assertThat(List.of(client.read().body(), client.read().body())).containsExactly("/a", "/b");
  }

  @Test
  void theRefusalOfAHeadHasNoBody() throws Exception {
    RawClient client = start().send("HEAD / HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n");

    assertThat(client.readHead().status()).isEqualTo(413);
    assertThat(client.isAtEnd()).isTrue();
  }

  @Test
  void requestsBeyondThePipelinesDepthWaitTheirTurn() throws Exception {
    RawClient client = start().send("GET /later/x HTTP/1.1\r\n\r\n".repeat(50));

    for (int answered = 0; answered < 50; answered++) {
      Runnable next = deferred.take();
      assertThat(served).hasValueLessThanOrEqualTo(answered + DEPTH_MAX);
      next.run();
      assertThat(client.read().status()).isEqualTo(200);
    }
  }

  @Test
  void aClientThatIsFarAheadIsNoLongerRead() throws Exception {
    byte[] request =
        ("POST /later/x HTTP/1.1\r\nContent-Length: 60000\r\n\r\n" + "x".repeat(60_000))
            .getBytes(ISO_8859_1);
    RawClient client = start();
    var sent = new AtomicInteger();
    Thread.startVirtualThread(
        new FutureTask<Void>(() -> {
          while (sent.incrementAndGet() < 2000) {
            client.socket.getOutputStream().write(request);
          }
          return null;
        }));

    var before = new AtomicInteger(-1);
    await()
        .pollInterval(Duration.ofMillis(500))
        .until(() -> before.getAndSet(sent.get()) == sent.get());

    assertThat(sent).as("no more than the sockets' buffers hold").hasValueLessThan(1000);
  }

  @Test
  void bodiesMayBeChunkedOrAwaitAnInvitation() throws Exception {
    RawClient client = start();

    client.send(POST + "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n");
    assertThat(client.read().body()).isEqualTo("/echoabc");

    client.send(POST + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n");
    assertThat(client.read().status()).isEqualTo(100);
    assertThat(client.send("de").read().body()).isEqualTo("/echode");
  }

  @Test
  void theAnswerToAHeadHasALengthButNoBody() throws Exception {
    RawClient client = start().send("HEAD /four HTTP/1.1\r\n\r\n").get("/next");

    assertThat(client.readHead().headers()).containsEntry("content-length", "5");
    assertThat(client.read().body()).isEqualTo("/next");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.0\r\n", "HTTP/1.1\r\nConnection: close\r\n"})
  void aClientThatAsksToCloseGetsItsAnswerAndNothingMoreIsRun(String rest) throws Exception {
    RawClient client = start().send("GET /last " + rest + "\r\n").get("/ignored");

    assertThat(client.read().headers()).containsEntry("connection", "close");
    assertThat(client.isAtEnd()).isTrue();
    assertThat(served).hasValue(1);
  }

  @Test
  void aClientThatHasStoppedSendingStillGetsItsAnswersButHalfARequestIsNotRun() throws Exception {
    RawClient client = start().get("/later/1").send(POST + "Content-Length: 9\r\n\r\nhalf");
    client.socket.shutdownOutput();
    deferred.take().run();

    assertThat(client.read().body()).isEqualTo("/later/1");
    assertThat(client.isAtEnd()).isTrue();
    assertThat(served).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "not http at all\r\n\r\n",
        "GET / HTTP/1.1\r\nHost: a\r\nhost: b\r\n\r\n",
        "GET / HTTP/1.0\r\nHost: a\r\nHost: b\r\n\r\n",
        "GET / HTTP/1.1\r\nNo colon\r\n\r\n",
        POST + "Content-Length: -1\r\n\r\n",
        POST + "Content-Length: 99999999999999999999\r\n\r\n",
        POST + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab",
        POST + "Transfer-Encoding: chunked\r\n\r\nzz\r\n"
      })
  void malformedHttpGetsA400AfterTheAnswersBeforeIt(String malformed) throws Exception {
    RawClient client = start().get("/good").send(malformed);

    assertThat(client.read().status()).isEqualTo(200);
    assertRefused(client, 400, "bad_request");
    assertThat(served).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"OPTIONS / HTTP/1.0", "GET / HTTP/1.1"})
  void aHealthCheckOrAScriptNeedsNoHost(String line) throws Exception {
    assertThat(start().send(line + "\r\n\r\n").read().status()).isEqualTo(200);
  }

  @Test
  void whatIsTooLargeIsRefusedEvenWhileTheClientIsStillSending() throws Exception {
    String huge = "x".repeat(3_000_000);
    String chunk = Integer.toHexString(BODY_MAX) + "\r\n" + "x".repeat(BODY_MAX) + "\r\n";

    assertRefused(start().send(POST + "Content-Length: 3000000\r\n\r\n" + huge), 413, "too_large");
    assertRefused(
        connect().send(POST + "Transfer-Encoding: chunked\r\n\r\n" + chunk + chunk),
        413,
        "too_large");
    assertRefused(connect().get("/" + huge), 414, "too_large");
    assertRefused(connect().send(POST + "Long: " + huge + "\r\n\r\n"), 431, "too_large");
    assertRefused(connect().send(POST + "a:b\r\n".repeat(101) + "\r\n"), 431, "too_large");
    assertThat(served).hasValue(0);
  }

  @Test
  void aRequestThatIsDrippedRunsOutOfTime() throws Exception {
    RawClient client = start(limits(99, 1 << 30, Duration.ofMillis(500), LONG)).send(POST + "A: ");

    while (client.in.available() == 0) {
      client.send("a");
      Thread.sleep(50);
    }

    assertRefused(client, 408, "too_slow");
  }

  @Test
  void idleClientsAndClientsThatNeverReadAreLetGoButThoseThatWaitForUsAreNot() throws Exception {
    RawClient patient = start(limits(99, 1 << 30, Duration.ofSeconds(1), Duration.ofSeconds(1)));
    patient.get("/later/1");
    RawClient idle = connect();
    connect().send("GET /large HTTP/1.1\r\n\r\n".repeat(200));

    assertThat(idle.isAtEnd()).isTrue();
    await().atMost(LONG).until(() -> server.connections() == 1);
    assertThat(served).hasValueLessThan(100);
    deferred.take().run();
    assertThat(patient.read().status()).isEqualTo(200);
  }

  @Test
  void aConnectionBeyondTheLimitIsToldToRetryIfNoneIsIdle() throws Exception {
    RawClient first = start(limits(1, 1 << 30, LONG, LONG)).get("/later/1");
    Runnable answer = deferred.take();

    try (RawClient second = connect()) {
      assertThat(second.get("/out").read().headers()).containsKey("retry-after");
      assertThat(second.isAtEnd()).isTrue();
    }
    answer.run();
    assertThat(first.read().status()).isEqualTo(200);
    first.close();
    await().until(() -> server.connections() == 0);
    assertThat(connect().get("/in").read().status()).isEqualTo(200);
  }

  @Test
  void atTheLimitTheIdlestConnectionMakesRoomForANewOne() throws Exception {
    RawClient busy = start(limits(3, 1 << 30, LONG, LONG)).get("/later/1");
    Runnable answer = deferred.take();
    RawClient idlest = connect();
    RawClient idle = connect();

    assertThat(connect().get("/new").read().status()).isEqualTo(200);

    assertThatThrownBy(idlest::read).isInstanceOfAny(SocketException.class, EOFException.class);
    assertThat(idle.get("/kept").read().status()).isEqualTo(200);
    answer.run();
    assertThat(busy.read().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        POST + "Whole: %s\r\n",
        POST + "Half: %s",
        POST + "Content-Length: 5000\r\n\r\n%s",
        POST + "Transfer-Encoding: chunked\r\n\r\n0\r\nTrailer: %s\r\n"
      })
  void smallHalfSentRequestsAreClosedOnceTheyHaveUsedUpTheReserve(String half) throws Exception {
    RawClient busy = start(limits(999, 50_000, LONG, LONG)).get("/later/1");
    Runnable answer = deferred.take();

    for (int i = 0; i < 300; i++) {
      connect().send(half.formatted("x".repeat(900)));
    }

    assertThat(connect().get("/small").read().status()).isEqualTo(200);
    await().until(() -> server.connections() < 100);
    answer.run();
    assertThat(busy.read().status()).isEqualTo(200);
  }

  @Test
  void aStalledClientLosesItsMemoryToThoseWhoAreRefusedForWantOfIt() throws Exception {
    start(limits(999, 50_000, LONG, LONG));
    for (int i = 0; i < 50; i++) {
      connect().send(POST + "Content-Length: 9000\r\n\r\n" + "x".repeat(1000));
    }

    await().until(() -> connect().get("/large").read().status() == 503);
    await().until(() -> connect().get("/large").read().status() == 200);
  }

  @Test
  void aConnectionThatHasSentALongHeaderHoldsNothingAfterwards() throws Exception {
    start(limits(999, 50_000, LONG, LONG));
    var clients = new ArrayList<RawClient>();
    for (int i = 0; i < 100; i++) {
      clients.add(connect().send(POST + "Long: " + "x".repeat(900) + "\r\n\r\n"));
      assertThat(clients.getLast().read().status()).isEqualTo(200);
    }

    for (RawClient client : clients) {
      assertThat(client.get("/again").read().status()).isEqualTo(200);
    }
    assertThat(connect().get("/large").read().status()).isEqualTo(200);
  }

  @Test
  void whileMemoryIsSpentLargeBodiesAreRefusedAndSmallOnesServed() throws Exception {
    String large = "Content-Length: 50000\r\n\r\n" + "x".repeat(50_000);
    RawClient hoarder = start(limits(99, 50_000, LONG, LONG));
    hoarder.send("POST /later/1 HTTP/1.1\r\nContent-Length: 8000\r\n\r\n" + "x".repeat(8000));
    deferred.take();
    List<RawClient> others = new ArrayList<>(List.of(hoarder));
    for (int i = 0; i < 6; i++) {
      others.add(connect().send("POST /later/1 HTTP/1.1\r\nContent-Length: 8000\r\n\r\n"));
      others.getLast().send("x".repeat(8000));
      deferred.take();
    }

    assertRefused(connect().send(POST + large), 429, "overloaded");
    assertThat(connect().get("/small").read().status()).isEqualTo(200);

    for (RawClient other : others) {
      other.socket.setSoLinger(true, 0);
      other.close();
    }
    await().until(() -> connect().get("/large").read().status() == 200);
  }

  @Test
  void pipelinesThatUseUpTheReserveAreCutShortButEachGetsItsFirstAnswer() throws Exception {
    var clients = new ArrayList<>(List.of(start(limits(99, 50_000, LONG, LONG))));
    for (int i = 0; i < 30; i++) {
      clients.getLast().send("GET /later/1 HTTP/1.1\r\n\r\n" + "GET / HTTP/1.1\r\n\r\n".repeat(40));
      await().until(() -> deferred.size() == clients.size());
      clients.add(connect());
    }

    deferred.forEach(Runnable::run);

    for (RawClient client : clients.subList(0, 30)) {
      assertThat(client.read().body()).isEqualTo("/later/1");
    }
    assertThat(clients.getFirst().isAtEnd()).isTrue();
  }

  @Test
  void aFloodOfTinyRequestsIsCutOffOnceMemoryIsSpentAndTheMemoryComesBack() throws Exception {
    RawClient flood = start(limits(99, 50_000, LONG, LONG));
    flood.send("GET /later/1 HTTP/1.1\r\n\r\n" + "GET / HTTP/1.1\r\n\r\n".repeat(3000));
    flood.socket.shutdownOutput();
    Runnable first = deferred.take();
    await().until(() -> connect().get("/large").read().status() == 503);
    first.run();

    var statuses = new ArrayList<Integer>();
    while (!flood.isAtEnd()) {
      statuses.add(flood.read().status());
    }

    assertThat(statuses).hasSizeLessThan(200).endsWith(200, 429);
    assertThat(connect().get("/large").read().status()).isEqualTo(200);
  }

  @Test
  void aServiceThatThrowsCostsOnlyThatRequest() throws Exception {
    RawClient client = start().get("/throw").get("/busy").get("/fine");

    assertThat(client.read().status()).isEqualTo(500);
    assertThat(client.read().headers()).containsEntry("retry-after", "1");
    assertThat(client.read().status()).isEqualTo(200);
  }

  @Test
  void anUpgradeTakesTheChannelAfterEarlierAnswers() throws Exception {
    RawClient client = start().get("/later/1").get("/upgrade");
    deferred.take().run();

    assertThat(client.read().body()).isEqualTo("/later/1");
    assertThat(new String(client.in.readNBytes(4), ISO_8859_1)).isEqualTo("mine");
  }

  @Test
  void drainingFinishesTheRequestsInHandAndTakesNoNewConnection() throws Exception {
    RawClient busy = start().get("/later/1");
    Runnable answer = deferred.take();
    RawClient idle = connect();
    idle.get("/done").read();
    var drained =
        new FutureTask<>(() -> {
          server.drain(LONG);
          return true;
        });
    Thread.startVirtualThread(drained);

    assertThat(idle.isAtEnd()).isTrue();
    assertThatThrownBy(this::connect).isInstanceOf(ConnectException.class);
    assertThat(drained).isNotDone();
    answer.run();
    assertThat(busy.read().status()).isEqualTo(200);
    if (!Epoll.isAvailable()) {
      idle.close();
      busy.close();
    }
    assertThat(drained.get()).isTrue();
  }

  @Test
  void aDrainGivesNoticeEvenToAConnectionThatHasLongBeenIdle() throws Exception {
    RawClient idle = start();
    idle.get("/done").read();
    Thread.sleep(Duration.ofNanos(2 * HttpThread.TICK_NANOS));
    long start = System.nanoTime();

    server.drain(LONG);

    assertThat(idle.isAtEnd()).isTrue();
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(HttpThread.DRAIN_NOTICE);
  }

  @Test
  void requestsThatOutlastTheDrainAreAnsweredWith503() throws Exception {
    RawClient client = start().send("GET /later/1 HTTP/1.1\r\n\r\nGET /now HTTP/1.1\r\n\r\n");
    Runnable tooLate = deferred.take();
    Awaitility.await().atMost(LONG).until(() -> served.get() == 2);

    server.drain(Duration.ZERO);
    tooLate.run();

    assertThat(client.read().status()).isEqualTo(503);
    RawClient.Reply last = client.read();
    assertThat(last.body()).isEqualTo("/now");
    assertThat(last.headers()).containsEntry("connection", "close");
    assertThat(client.isAtEnd()).isTrue();
  }

  /** The answer fits the server's kernel, but not the client's, and the client reads nothing. */
  @Test
  void aDrainDoesNotEndWhileAnAnswerIsStillInTheKernel() throws Exception {
    start().close();
    try (var client = new Socket()) {
      client.setReceiveBufferSize(1024);
      client.connect(server.address());
      client.getOutputStream().write("GET /large HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
      assertThat(client.getInputStream().read()).isEqualTo('H');
      Duration timeout = Duration.ofSeconds(2);
      long start = System.nanoTime();

      server.drain(timeout);

      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(timeout);
    }
  }

  @Test
  void damagedRequestsGetWellFormedAnswersAndLeaveNothingBehind() throws Exception {
    start().close();
    byte[] intact =
        ("GET /a?b=c HTTP/1.1\r\nHost: x\r\n\r\n"
                + (POST + "Content-Length: 5\r\nIdempotency-Key: k\r\n\r\nhello")
                + (POST + "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\nT: v\r\n\r\n"))
            .getBytes(ISO_8859_1);
    var statuses = new ArrayList<Integer>();

    for (int seed = 0; seed < 2000; seed++) {
      try (var client = new RawClient(server.address())) {
        client.send(new String(Mutations.of(intact, new Random(seed)), ISO_8859_1));
        client.socket.shutdownOutput();
        while (!client.isAtEnd()) {
          statuses.add(client.read().status());
        }
      }
    }

    assertThat(statuses).contains(200, 400).isSubsetOf(200, 400, 413);
    await().until(() -> server.connections() == 0);
  }

  private static void assertRefused(RawClient client, int status, String code) throws IOException {
    RawClient.Reply reply = client.read();
    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.headers()).containsEntry("content-type", "application/problem+json");
    assertThat(reply.body()).contains("\"code\":\"" + code + "\"");
    assertThat(client.isAtEnd()).isTrue();
  }

  private static HttpLimits limits(int connections, long held, Duration timeout, Duration idle) {
    return new HttpLimits(
        new SocketBudget(connections), 1000, BODY_MAX, DEPTH_MAX, held, timeout, idle);
  }

  private RawClient start() throws IOException {
    return start(limits(99, 1 << 30, LONG, LONG));
  }

  private RawClient start(HttpLimits limits) throws IOException {
    var address = new InetSocketAddress("127.0.0.1", 0);
    server = new HttpServer("test-http", address, Tls.OFF, 1, limits, loop -> e -> serve(loop, e));
    opened.add(server);
    return connect();
  }

  private RawClient connect() throws IOException {
    var client = new RawClient(server.address());
    synchronized (opened) {
      opened.add(client);
    }
    return client;
  }

  private void serve(Loop loop, Exchange exchange) {
    served.incrementAndGet();
    String echo = exchange.target() + new String(exchange.body(), ISO_8859_1);
    var answer = new HttpAnswer(200, "text/plain", echo.getBytes(ISO_8859_1));
    switch (exchange.target()) {
      case "/throw" -> throw new IllegalStateException("as planned");
      case "/busy" -> exchange.respond(Problems.UNAVAILABLE);
      case "/large" -> exchange.respond(new HttpAnswer(200, "text/plain", new byte[1 << 20]));
      case String status when status.startsWith("/status/") ->
          exchange.respond(
              new HttpAnswer(Integer.parseInt(status.substring(8)), "text/plain", answer.body()));
      case "/upgrade" ->
          exchange.upgrade(c -> c.writeAndFlush(Unpooled.copiedBuffer("mine", ISO_8859_1)));
      case String later when later.startsWith("/later/") ->
          deferred.add(() -> loop.execute(() -> exchange.respond(answer)));
      default -> exchange.respond(answer);
    }
  }
}
