package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.holdfast.client.HoldfastException.NotRun;
import dev.holdfast.client.HoldfastException.OutcomeUnknown;
import dev.holdfast.client.HoldfastException.Refused;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.port.ObjectAddress;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a healthy cluster never says is scripted here. {@link AuthorsIT} has the real one. */
class HoldfastTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final Call<String, Integer> CALL =
      Route.post("/things/{id}", String.class, Integer.class).at("a").with("x");
  private static final String HANG_UP = "000";
  private static final String NODES_TIME = "1000";

  private final List<Headers> seen = new CopyOnWriteArrayList<>();
  private final List<String> targets = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private Holdfast client;

  record Taken(long version) {}

  @AfterEach
  void stop() {
    if (server != null) {
      client.close();
      server.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:7000", "http://proxy?cluster=staging", "http://proxy/#a"})
  void anAddressThatAPathCannotFollowIsExplained(String address) {
    assertThatThrownBy(() -> Holdfast.at(address)).hasMessageContaining("http://host:port");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/things/staging", "/things/staging/"})
  @Timeout(60)
  void callsWatchesAndTheMapKeepThePathOfTheirNodesAddress(String base) throws Exception {
    node("404!{\"status\":404,\"code\":\"not_found\",\"detail\":\"None.\"}");
    server.createContext(
        "/things/staging/.holdfast/greeting", it -> it.sendResponseHeaders(412, -1));
    var mapWasAsked = new CompletableFuture<Boolean>();
    server.createContext(
        "/things/staging/.holdfast/map",
        exchange -> {
          exchange.close();
          mapWasAsked.complete(true);
        });
    client = Holdfast.at("http://127.0.0.1:" + server.getAddress().getPort() + base).build();

    assertThatThrownBy(() -> client.send(CALL)).isInstanceOf(Refused.class);
    assertThatThrownBy(client.watch("/w?a=b", _ -> {}).ended()::get)
        .hasCauseInstanceOf(Refused.class);
    mapWasAsked.get();

    assertThat(targets).containsExactly("/things/staging/things/a", "/things/staging/w?a=b");
  }

  @Test
  void everyAttemptHasOneKey() throws IOException {
    client = node("429", HANG_UP, "503", "201 7").build();

    assertThat(client.send(CALL)).isEqualTo(7);

    assertThat(seen)
        .hasSize(4)
        .extracting(it -> it.getFirst("Idempotency-Key"))
        .containsOnly(seen.getFirst().getFirst("Idempotency-Key"))
        .doesNotContainNull();
  }

  @Test
  void aProxysOwn404EndsNeitherAReadNorAWatchButANodesDoes() throws IOException {
    String nodes = "404{\"status\":404,\"code\":\"not_found\",\"detail\":\"None.\"}";
    client = node("404 page not found", "200 7", "404 page not found", nodes).build();

    assertThat(client.send(Route.get("/things/{id}", Integer.class).at("a"))).isEqualTo(7);
    assertThatThrownBy(client.watch("/things/a", _ -> {}).ended()::join)
        .cause()
        .isInstanceOfSatisfying(Refused.class, it -> assertThat(it.code()).isEqualTo("not_found"));
  }

  @Test
  void aRefusalIsFinalAndKeepsItsFields() throws IOException {
    client = node("502", "409!{\"code\":\"taken\",\"version\":3}").build();

    Refused refused = catchThrowableOfType(Refused.class, () -> client.send(CALL));

    assertThat(refused.code()).isEqualTo("taken");
    assertThat(refused.as(Taken.class).version()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 404, 408, 500})
  void anObjectsRefusalIsFinalWhateverItsStatus(int status) throws IOException {
    client = node(HANG_UP, status + "!{}", "429 {}").build();

    assertThat(catchThrowableOfType(Refused.class, () -> client.send(CALL)).status())
        .isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"302", "401", "403", "404", "408", "429 {}", "500 {\"code\":\"internal_error\"}"})
  void noOtherRefusalSettlesAChangeAsAProxyMayHaveSentItTwice(String answer) throws IOException {
    client = node(answer, "429 {}").build();

    assertThatThrownBy(() -> client.send(CALL)).isInstanceOf(OutcomeUnknown.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"200?<html>Please log in</html>", "202?", "204?", "200?{\"back\":5}"})
  void aProxysOwnPageIsNoSuccess(String page) throws IOException {
    client = node(page, "429 {}").build();

    assertThatThrownBy(() -> client.send(Route.delete("/things/{id}", Void.class).at("a")))
        .isInstanceOf(OutcomeUnknown.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"400", "413", "414", "431"})
  void aMalformedChangeIsInDoubtAsAProxyMayHaveAlteredOnlyItsDuplicate(String status)
      throws IOException {
    client = node(status).build();

    assertThatThrownBy(() -> client.send(CALL))
        .isInstanceOf(OutcomeUnknown.class)
        .hasMessageContaining("answered " + status);
    assertThat(seen).hasSize(1);
    assertThatThrownBy(() -> client.send(Route.get("/things/{id}", Void.class).at("a")))
        .isInstanceOf(Refused.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"400", "413", "414", "431"})
  void aMalformedRepeatSaysNothingOfTheAttemptBeforeIt(String status) throws IOException {
    client = node(status).build();
    assertThatThrownBy(() -> client.send(CALL.key("mine"))).isInstanceOf(OutcomeUnknown.class);
    client.close();

    seen.clear();
    Supplier<Map<String, String>> twoAttempts =
        () -> {
          if (seen.size() == 2) {
            throw new IllegalStateException("that is enough");
          }
          return Map.of();
        };
    client = node(HANG_UP, status).onlyTheseNodes().credentials(twoAttempts).build();
    assertThatThrownBy(() -> client.send(CALL)).isInstanceOf(OutcomeUnknown.class);
    assertThat(seen).hasSize(2);
  }

  @Test
  void theOutcomeOfACallForCredentialsIsNotTakenForTheChanges() throws IOException {
    Supplier<Map<String, String>> failsLater =
        () -> {
          if (!seen.isEmpty()) {
            throw new NotRun(CALL, new IOException("no token"));
          }
          return Map.of();
        };
    client = node(HANG_UP).onlyTheseNodes().credentials(failsLater).build();

    assertThatThrownBy(() -> client.send(CALL))
        .isInstanceOf(OutcomeUnknown.class)
        .hasFieldOrPropertyWithValue("key", seen.getFirst().getFirst("Idempotency-Key"));
  }

  @Test
  void aSuccessThatDoesNotFitItsTypeSaysThatTheChangeWasMade() throws IOException {
    client = node("201{\"version\":3}").build();

    assertThatThrownBy(() -> client.send(CALL))
        .isInstanceOf(HoldfastException.class)
        .hasMessageContaining("succeeded")
        .hasFieldOrPropertyWithValue("key", seen.getFirst().getFirst("Idempotency-Key"))
        .hasFieldOrPropertyWithValue("body", "{\"version\":3}");
  }

  @Test
  void nothingIsSentIfPatienceRanOutWhileTheCredentialsWereFetched() throws IOException {
    client =
        node("201 7")
            .onlyTheseNodes()
            .patience(Duration.ofMillis(500))
            .credentials(() -> {
              new CompletableFuture<>().completeOnTimeout("", 600, TimeUnit.MILLISECONDS).join();
              return Map.of();
            })
            .build();

    assertThatThrownBy(() -> client.send(CALL)).isInstanceOf(NotRun.class);
    assertThat(seen).isEmpty();
  }

  @Test
  void aChangeThatNeverLeftWasNotRunUnlessItsKeyMayHaveBeenUsedBefore() throws IOException {
    var attempts = new AtomicInteger();
    client =
        node("200 7")
            .onlyTheseNodes()
            .credentials(() -> {
              if (attempts.incrementAndGet() % 2 == 0) {
                throw new IllegalStateException("give up between two attempts");
              }
              return Map.of();
            })
            .build();
    server.stop(0);

    // The supplier's own exception comes through only while nothing is in doubt.
    assertThatThrownBy(() -> client.send(CALL)).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> client.send(CALL.key("k"))).isInstanceOf(OutcomeUnknown.class);
    client.close();
    assertThatThrownBy(() -> client.send(CALL)).isInstanceOf(NotRun.class);
  }

  @Test
  void aChangeWhoseConnectionsWereAllRefusedWasNotRunWhenTimeRunsOut() throws IOException {
    client = node("200 7").onlyTheseNodes().patience(Duration.ofSeconds(2)).build();
    server.stop(0);

    assertThatThrownBy(() -> client.send(CALL)).isInstanceOf(NotRun.class);
    assertThatThrownBy(() -> client.send(CALL.key("k"))).isInstanceOf(OutcomeUnknown.class);
  }

  @Test
  void norWasItIfTheNodeWentAwayAfterItsGreeting() throws Exception {
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);
    Guide guide;
    try (var node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      var uri = URI.create("http://127.0.0.1:" + node.getLocalPort() + "/");
      guide = new Guide(wire, List.of(uri), false);
      var greeting = guide.greet(uri, Map.of(), Duration.ofMinutes(1));
      answerGreeting(node.accept()).close();
      greeting.get();
    }

    assertThatThrownBy(new Delivery(CALL, wire, guide, Duration.ofSeconds(2))::run)
        .isInstanceOf(NotRun.class);
    wire.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "POST"})
  void aChangeWithNoBodyIsInDoubtOnceItHasLeft(String method) throws IOException {
    client = node(HANG_UP).onlyTheseNodes().credentials(oneAttempt()).build();
    Route<Void, Void> route =
        method.equals("POST")
            ? Route.post("/things/{id}", Void.class, Void.class)
            : Route.delete("/things/{id}", Void.class);

    assertThatThrownBy(() -> client.send(route.at("a"))).isInstanceOf(OutcomeUnknown.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 0, -24})
  void everyAttemptHasItsKeysFirstTimeUntilANodeSaysThatTheKeyHasExpired(int stepHours)
      throws IOException {
    client = node(HANG_UP, "412{\"code\":\"key_expired\"}", "201 7").build();
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);

    assertThatThrownBy(delivery(wire, () -> 1 + stepHours * seen.size())::run)
        .isInstanceOf(OutcomeUnknown.class)
        .hasMessageContaining("key_expired");

    assertThat(keyTimes()).containsExactly("3600000", "3600000");
    wire.close();
  }

  @Test
  void aClientWhoseClockIsAheadTakesTheNodesEarlierTime() throws IOException {
    String ahead = "412{\"code\":\"clock_ahead\"}";
    client = node(ahead, "2017", HANG_UP, ahead, "2017").build();
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);

    assertThat(delivery(wire, () -> 1).run().body()).asString(UTF_8).isEqualTo("7");
    assertThat(delivery(wire, () -> 2).run().body()).asString(UTF_8).isEqualTo("7");

    assertThat(keyTimes()).containsExactly("3600000", NODES_TIME, "7200000", "7200000", NODES_TIME);
    wire.close();
  }

  @Test
  void aKeyThatIsTakenMayHaveBeenTakenByThisVeryChange() throws IOException {
    client = node(HANG_UP, "422!{\"code\":\"key_reused\"}").build();

    assertThatThrownBy(() -> client.send(CALL))
        .isInstanceOf(OutcomeUnknown.class)
        .hasMessageContaining("key_reused");
    assertThatThrownBy(() -> client.send(CALL.key("k"))).isInstanceOf(OutcomeUnknown.class);
    assertThat(seen).hasSize(3);
  }

  @Test
  void aHandshakeThatFailsAfterTheChangeHasLeftProvesNothing(@TempDir Path folder)
      throws Exception {
    SSLContext tls = selfSigned(folder.resolve("keys.p12"));
    try (var proxy = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
        var holdfast =
            Holdfast.at("https://127.0.0.1:" + proxy.getLocalPort())
                .tls(tls)
                .onlyTheseNodes()
                .credentials(oneAttempt())
                .build()) {
      Thread.startVirtualThread(() -> renegotiateAndHangUp(proxy, tls));

      assertThatThrownBy(() -> holdfast.send(CALL)).isInstanceOf(OutcomeUnknown.class);
    }
  }

  /** The JDK reads its setting once, so the call is made by a process of its own. */
  @Test
  @Timeout(120)
  void norDoesARefusedConnectionIfTheJdkRepeatsChangesByItself() throws Exception {
    Process caller =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Djdk.httpclient.enableAllMethodRetry",
                "-cp",
                System.getProperty("java.class.path"),
                CallToADyingNode.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(caller.inputReader().readAllAsString()).contains("OutcomeUnknown");
  }

  /** The node reads one request, stops listening, and hangs up. */
  static final class CallToADyingNode {
    public static void main(String[] args) throws IOException {
      var node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
      Thread.startVirtualThread(() -> {
        try (Socket _ = answerGreeting(node.accept());
            Socket socket = node.accept();
            node) {
          awaitBody(socket);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      });
      Holdfast.at("http://127.0.0.1:" + node.getLocalPort())
          .onlyTheseNodes()
          .credentials(oneAttempt())
          .build()
          .send(CALL);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "é", "ключ", " k", "k ", "k\n", "a\tb"})
  void aKeyThatWouldBeChangedOnItsWayIsRefused(String key) {
    assertThatThrownBy(() -> CALL.key(key)).hasMessageContaining("printable ASCII");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", "a\ud800"})
  void soIsSuchAParameter(String id) {
    assertThatThrownBy(() -> Route.get("/things/{id}", Void.class).at(id))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aListingKeepsItsQueryAndReplacesItsCursor() throws IOException {
    client = node("200 {\"ids\":[\"b\"],\"next\":\"9_b\"}", "200 {\"ids\":[\"c\"]}").build();

    assertThat(client.list("/things?after=0_a&limit=1")).containsExactly("b", "c");

    assertThat(targets.getLast()).isEqualTo("/things?limit=1&after=9_b");
  }

  @Test
  @Timeout(60)
  void aWatchLeavesANodeThatFallsSilent() throws Exception {
    try (var node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
        var holdfast =
            Holdfast.at("http://127.0.0.1:" + node.getLocalPort()).onlyTheseNodes().build()) {
      node.setSoTimeout(50_000);
      var heard = new LinkedBlockingQueue<byte[]>();
      holdfast.watch("/things/a/watch", heard::add);

      try (Socket silent = node.accept()) {
        sendOneMessage(silent, (byte) 1);
        try (Socket _ = node.accept(); // The greeting.
            Socket next = node.accept()) {
          sendOneMessage(next, (byte) 2);

          assertThat(List.of(heard.take()[0], heard.take()[0])).containsExactly((byte) 1, (byte) 2);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {504, 404})
  @Timeout(60)
  void aWatchWhoseGreetingAProxyAnsweredLearnsItsClusterBeforeItsNextConnection(int status)
      throws Exception {
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);
    try (var proxy = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      proxy.setSoTimeout(50_000);
      var uri = URI.create("http://127.0.0.1:" + proxy.getLocalPort());
      var guide = new Guide(wire, List.of(uri), false);
      try (var _ = new Watch(wire, guide, "/things/a", _ -> {});
          Socket watch = proxy.accept()) {
        sendOneMessage(watch, (byte) 1);
        answerGreeting(proxy.accept(), status + " No").close();
        Thread.startVirtualThread(
            new FutureTask<>(
                () -> answerGreeting(proxy.accept(), "412 No\r\nHoldfast-Answered-By: ours")));

        while (guide.headers(Map.of()).isEmpty()) {
          send(watch, new byte[] {2});
          Thread.sleep(20);
        }

        assertThat(guide.headers(Map.of())).containsEntry("Holdfast-Cluster", "ours");
      }
    } finally {
      wire.close();
    }
  }

  @Test
  @Timeout(60)
  void aWatchLogsWhyANodeClosedIt() throws Exception {
    var logged = new LinkedBlockingQueue<String>();
    var log = Logger.getLogger(Watch.class.getName());
    log.setFilter(line -> logged.add(new SimpleFormatter().formatMessage(line)));
    try (var node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
        var holdfast =
            Holdfast.at("http://127.0.0.1:" + node.getLocalPort()).onlyTheseNodes().build()) {
      node.setSoTimeout(50_000);
      holdfast.watch("/things/a?token=secret", _ -> {});

      try (Socket watch = node.accept()) {
        upgrade(watch, watch.getOutputStream());
        watch
            .getOutputStream()
            .write(new byte[] {(byte) 0x88, 5, 1011 >> 8, (byte) 1011, 'B', 'i', 'g'});

        assertThat(logged.take()).contains("/things/a").endsWith("Big").doesNotContain("secret");
      }
    } finally {
      log.setFilter(null);
    }
  }

  /** The JDK's selector thread is held up whenever it hands work on, as on a busy machine. */
  @Test
  @Timeout(60)
  void aLargeFirstViewArrivesWholeThoughTheThreadThatReadsSocketsIsSlow() throws Exception {
    Executor holdsUpSelector =
        task -> {
          Thread.startVirtualThread(task);
          if (Thread.currentThread().getName().contains("Selector")) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
          }
        };
    var view = new byte[40_000];
    new Random(1).nextBytes(view);
    var frames = ByteBuffer.allocate(2 * (4 + view.length));
    while (frames.hasRemaining()) {
      frames.put((byte) 0x82).put((byte) 126).putShort((short) view.length).put(view);
    }
    var heard = new LinkedBlockingQueue<byte[]>();
    var wire = new Wire(HttpClient.newBuilder().executor(holdsUpSelector).build(), Map::of);
    try (var node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      var uri = URI.create("http://127.0.0.1:" + node.getLocalPort());
      try (var _ = new Watch(wire, new Guide(wire, List.of(uri), false), "/things/a", heard::add);
          Socket socket = node.accept()) {
        var out = new BufferedOutputStream(socket.getOutputStream(), 1 << 20);
        if (upgrade(socket, out).contains("Holdfast-Speaks-First: true")) {
          out.flush();
          assertThat(socket.getInputStream().read()).isNotNegative();
        }
        out.write(frames.array());
        out.flush();

        assertThat(Arrays.mismatch(heard.take(), view)).as("the first wrong byte").isEqualTo(-1);
      }
    } finally {
      wire.close();
    }
  }

  @Test
  @Timeout(60)
  void aWatchKeepsEveryDigitOfADecimal() throws Exception {
    try (var node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
        var holdfast =
            Holdfast.at("http://127.0.0.1:" + node.getLocalPort()).onlyTheseNodes().build()) {
      var heard = new LinkedBlockingQueue<String>();
      var listener =
          new Watch.Listener<BigDecimal, BigDecimal>() {
            @Override
            public void view(long version, BigDecimal view) {
              heard.add(version + " is " + view);
            }

            @Override
            public void change(long version, BigDecimal change) {
              heard.add(version + " adds " + change);
            }
          };
      holdfast.watch("/things/a/watch", BigDecimal.class, BigDecimal.class, listener);

      try (Socket socket = node.accept()) {
        sendOneMessage(socket, "{\"version\":1,\"view\":1.000000000000000001}".getBytes(UTF_8));
        send(socket, "{\"from\":1,\"version\":3,\"changes\":[10.50,1E-400]}".getBytes(UTF_8));

        assertThat(List.of(heard.take(), heard.take(), heard.take()))
            .containsExactly("1 is 1.000000000000000001", "2 adds 10.50", "3 adds 1E-400");
      }
    }
  }

  @Test
  @Timeout(120)
  void aWatchAsksAgainForCredentialsThatFailOrNeverCome() throws Exception {
    var asked = new AtomicInteger();
    Supplier<Map<String, String>> credentials =
        () ->
            switch (asked.incrementAndGet()) {
              case 1 -> throw new UncheckedIOException(new IOException("no token"));
              case 2 -> throw new Refused(403, new byte[0]);
              case 3 -> {
                LockSupport.parkNanos(TimeUnit.HOURS.toNanos(1));
                throw new IllegalStateException("interrupted");
              }
              default -> Map.of();
            };
    try (var node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
        var holdfast =
            Holdfast.at("http://127.0.0.1:" + node.getLocalPort())
                .onlyTheseNodes()
                .credentials(credentials)
                .build()) {
      node.setSoTimeout(50_000);
      var heard = new LinkedBlockingQueue<byte[]>();
      holdfast.watch("/things/a/watch", heard::add);

      try (Socket socket = node.accept()) {
        sendOneMessage(socket, (byte) 1);

        assertThat(heard.take()).containsExactly(1);
      }
    }
  }

  @Test
  void aRefusalKeepsEveryDigitOfADecimal() {
    record Shortfall(BigDecimal missing) {}
    var refused = new Refused(409, "{\"missing\":12345678901234567.80}".getBytes(UTF_8));

    assertThat(refused.as(Shortfall.class).missing()).hasToString("12345678901234567.80");
  }

  @Test
  void neither401Nor429ClearsTheDoubtAboutAnEarlierAttempt() throws IOException {
    client = node("503", "401", "429 {}").build();

    OutcomeUnknown unknown = catchThrowableOfType(OutcomeUnknown.class, () -> client.send(CALL));

    assertThat(seen).hasSize(3);
    assertThat(unknown.key()).isEqualTo(seen.getFirst().getFirst("Idempotency-Key"));
  }

  @Test
  void overTlsOnlyATrustedNodeIsToldTheCredentials(@TempDir Path folder) throws Exception {
    SSLContext tls = selfSigned(folder.resolve("keys.p12"));
    var https = HttpsServer.create(ANY_PORT, 0);
    https.setHttpsConfigurator(new HttpsConfigurator(tls));
    var builder =
        serve(https, "https", "200 7").credentials(() -> Map.of("Authorization", "Bearer t"));

    try (var wary =
        Holdfast.at("https://127.0.0.1:" + https.getAddress().getPort())
            .onlyTheseNodes()
            .patience(Duration.ofSeconds(1))
            .build()) {
      assertThatThrownBy(() -> wary.send(CALL)).isInstanceOf(NotRun.class);
    }
    client = builder.tls(tls).build();

    assertThat(client.send(CALL)).isEqualTo(7);
    assertThat(seen).extracting(it -> it.getFirst("Authorization")).containsExactly("Bearer t");
  }

  @Test
  void itFindsTheShardThatTheClusterDoes() {
    for (int shards = 1; shards < 2_000; shards += 7) {
      assertThat(OwnerMap.shardOf("show", "s" + shards, shards))
          .isEqualTo(new ObjectAddress("show", "s" + shards).shard(new ShardMap(shards)));
    }
  }

  private Holdfast.Builder node(String... answers) throws IOException {
    return serve(HttpServer.create(ANY_PORT, 0), "http", answers);
  }

  private List<String> keyTimes() {
    return seen.stream().map(it -> it.getFirst("Holdfast-Key-Time")).toList();
  }

  private Delivery delivery(Wire wire, IntSupplier wallClockHours) {
    var node = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    InstantSource wallClock = () -> Instant.EPOCH.plus(Duration.ofHours(wallClockHours.getAsInt()));
    var guide = new Guide(wire, List.of(node), false, wallClock);
    return new Delivery(CALL, wire, guide, Duration.ofSeconds(30));
  }

  /** Ends a call before its second attempt. The exception comes through if nothing is in doubt. */
  private static Supplier<Map<String, String>> oneAttempt() {
    var attempts = new AtomicInteger();
    return () -> {
      if (attempts.incrementAndGet() > 1) {
        throw new IllegalStateException("give up between two attempts");
      }
      return Map.of();
    };
  }

  @Test
  @Timeout(120)
  void aCallMakesNoConnectionWhileTooManyHandshakesAreUnderWay(@TempDir Path folder)
      throws Exception {
    SSLContext tls = selfSigned(folder.resolve("keys"));
    var secure = HttpsServer.create(ANY_PORT, 0);
    secure.setHttpsConfigurator(new HttpsConfigurator(tls));
    client = serve(secure, "https", "201 7").build();
    var node = URI.create("https://127.0.0.1:" + secure.getAddress().getPort() + "/");
    var wire = new Wire(HttpClient.newBuilder().sslContext(tls).build(), Map::of);
    var guide = new Guide(wire, List.of(node), false);
    var turns = new ArrayList<Handshakes.Turn>();
    for (int i = 0; i < Handshakes.AT_ONCE; i++) {
      turns.add(wire.handshakes.awaitTurn(node, Duration.ZERO));
    }

    var hasty = new Delivery(CALL, wire, guide, Duration.ofSeconds(3));
    assertThatThrownBy(hasty::run).isInstanceOf(NotRun.class);

    turns.getFirst().end();
    turns.getFirst().end();
    // The one turn is free again while the node is still working on the request.
    var turnsMeanwhile = new CopyOnWriteArrayList<Boolean>();
    secure.createContext(
        "/things/a",
        exchange -> {
          try (exchange) {
            Handshakes.Turn free = wire.handshakes.awaitTurn(node, Duration.ofSeconds(30));
            turnsMeanwhile.add(free != null);
            turnsMeanwhile.add(wire.handshakes.awaitTurn(node, Duration.ZERO) != null);
            free.end();
            exchange.getResponseHeaders().set("Holdfast-Success", "final");
            exchange.sendResponseHeaders(204, -1);
          } catch (InterruptedException e) {
            throw new IOException(e);
          }
        });
    new Delivery(CALL, wire, guide, Duration.ofSeconds(100)).run();

    assertThat(turnsMeanwhile).startsWith(true, false);
    wire.close();
  }

  /** The node accepts connections and says nothing, so no turn ends before its half second. */
  @Test
  @Timeout(120)
  void aCrowdOfWatchesTakesTurnsToShakeHandsAndNoneWaitsForEver() throws Exception {
    int rounds = 4;
    var accepted = new ArrayList<Socket>();
    try (var node = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
        var holdfast =
            Holdfast.at("https://127.0.0.1:" + node.getLocalPort()).onlyTheseNodes().build()) {
      node.setSoTimeout(100_000);
      long start = System.nanoTime();
      for (int i = 0; i < (rounds + 1) * Handshakes.AT_ONCE; i++) {
        holdfast.watch("/things/" + i + "/watch", _ -> {});
      }

      while (accepted.size() <= rounds * Handshakes.AT_ONCE) {
        accepted.add(node.accept());
      }

      // A slow machine can only make this longer.
      assertThat(Duration.ofNanos(System.nanoTime() - start))
          .isGreaterThanOrEqualTo(Duration.ofMillis(rounds * 500L));
    } finally {
      for (Socket socket : accepted) {
        socket.close();
      }
    }
  }

  @Test
  @Timeout(120)
  void aWatchMakesNoConnectionWithoutATurn() throws Exception {
    try (var node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      var uri = URI.create("https://127.0.0.1:" + node.getLocalPort() + "/");
      var attempts = new Semaphore(0);
      var wire =
          new Wire(
              HttpClient.newHttpClient(),
              () -> {
                attempts.release();
                return Map.of();
              });
      var turns = new ArrayList<Handshakes.Turn>();
      for (int i = 0; i < Handshakes.AT_ONCE; i++) {
        turns.add(wire.watchHandshakes.awaitTurn(uri, Duration.ZERO));
      }
      try (var _ = new Watch(wire, new Guide(wire, List.of(uri), false), "/things/a", _ -> {})) {
        attempts.acquire(2);
        node.setSoTimeout(1);
        assertThatThrownBy(node::accept).isInstanceOf(SocketTimeoutException.class);

        turns.getFirst().end();
        node.setSoTimeout(100_000);
        node.accept().close();
      } finally {
        wire.close();
      }
    }
  }

  @Test
  @Timeout(120)
  void aWatchThatHasWaitedLongForATurnKeepsItsPlace() throws Exception {
    var attempts = new AtomicInteger();
    var leftTheQueue = new Semaphore(0);
    var mayReturn = new CompletableFuture<Boolean>();
    var wire =
        new Wire(
            HttpClient.newHttpClient(),
            () -> {
              if (attempts.incrementAndGet() > 1) {
                leftTheQueue.release();
                mayReturn.join();
              }
              return Map.of();
            });
    Handshakes line = wire.watchHandshakes;
    try (var node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      var uri = URI.create("https://127.0.0.1:" + node.getLocalPort() + "/");
      var turns = new ArrayList<Handshakes.Turn>();
      for (int i = 0; i < Handshakes.AT_ONCE; i++) {
        turns.add(line.awaitTurn(uri, Duration.ZERO));
      }
      try (var _ = new Watch(wire, new Guide(wire, List.of(uri), false), "/things/a", _ -> {})) {
        leftTheQueue.acquire();
        // This latecomer never ends its turn, so the watch connects only if it goes first.
        Thread.startVirtualThread(
            new FutureTask<>(() -> line.awaitTurn(uri, Duration.ofMinutes(2))));
        while (line.waitingAt(uri) < 1) {
          Thread.sleep(1);
        }
        mayReturn.complete(true);
        while (line.waitingAt(uri) < 2) {
          Thread.sleep(1);
        }

        turns.getFirst().end();

        node.setSoTimeout(30_000);
        node.accept().close();
      }
    } finally {
      mayReturn.complete(true);
      wire.close();
    }
  }

  /** Expected to fail. The earlier turns stand for watches whose shards do not answer. */
  @Test
  void aHealthyWatchDoesNotWaitBehindStuckOnes() throws Exception {
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);
    Handshakes line = wire.watchHandshakes;
    try (var node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      var uri = URI.create("https://127.0.0.1:" + node.getLocalPort() + "/");
      var turns = new ArrayList<Handshakes.Turn>();
      for (int i = 0; i < Handshakes.AT_ONCE; i++) {
        turns.add(line.awaitTurn(uri, Duration.ZERO));
      }
      var stuck = new FutureTask<>(() -> line.awaitTurn(uri, Duration.ofMinutes(2)));
      Thread.startVirtualThread(stuck);
      while (line.waitingAt(uri) < 1) {
        Thread.sleep(1);
      }
      try (var _ = new Watch(wire, new Guide(wire, List.of(uri), false), "/things/a", _ -> {})) {
        while (line.waitingAt(uri) < 2) {
          Thread.sleep(1);
        }

        turns.getFirst().end();

        assertThat(stuck.get(1, TimeUnit.MINUTES)).as("the known bug is gone").isNotNull();
      }
    } finally {
      wire.close();
    }
    Assumptions.abort("known bug: journal/bugs/stuck-watches-delay-healthy-ones.md");
  }

  private static Socket answerGreeting(Socket socket) throws IOException {
    return answerGreeting(socket, "412 No");
  }

  private static Socket answerGreeting(Socket socket, String head) throws IOException {
    new Scanner(socket.getInputStream(), UTF_8).findWithinHorizon("\r\n\r", 0);
    String answer = "HTTP/1.1 " + head + "\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
    socket.getOutputStream().write(answer.getBytes(UTF_8));
    return socket;
  }

  private static void awaitBody(Socket socket) throws IOException {
    new Scanner(socket.getInputStream(), UTF_8).findWithinHorizon("\"x", 0);
  }

  private static void renegotiateAndHangUp(ServerSocket proxy, SSLContext tls) {
    try (Socket _ =
            answerGreeting(tls.getSocketFactory().createSocket(proxy.accept(), null, true));
        Socket plain = proxy.accept()) {
      var secure = (SSLSocket) tls.getSocketFactory().createSocket(plain, null, false);
      secure.setEnabledProtocols(new String[] {"TLSv1.2"});
      awaitBody(secure);
      secure.startHandshake();
      secure.getOutputStream().write('H');
      plain.getInputStream().read(); // The client has begun its side of the new handshake.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Completes a WebSocket's handshake, and sends a message of one byte. */
  private static void sendOneMessage(Socket socket, byte... message) throws Exception {
    upgrade(socket, socket.getOutputStream());
    send(socket, message);
  }

  /**
   * Reads a request for a WebSocket, writes its acceptance to {@code out}, and returns its head.
   */
  private static String upgrade(Socket socket, OutputStream out) throws Exception {
    String request =
        new Scanner(socket.getInputStream(), UTF_8).findWithinHorizon("(?s).*?\r\n\r\n", 0);
    var head = new Scanner(request);
    head.findWithinHorizon("Sec-WebSocket-Key: ", 0);
    byte[] proof =
        MessageDigest.getInstance("SHA-1")
            .digest((head.next() + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(UTF_8));
    String accepted =
        "HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "
            + (Base64.getEncoder().encodeToString(proof) + "\r\n\r\n");
    out.write(accepted.getBytes(UTF_8));
    return request;
  }

  private static void send(Socket socket, byte[] message) throws IOException {
    socket.getOutputStream().write(new byte[] {(byte) 0x82, (byte) message.length});
    socket.getOutputStream().write(message);
  }

  /**
   * Gives each answer in turn, and then the last for good. "429 {}" asks for an hour's rest, and a
   * "!" after the status marks a refusal as the object's own. A "?" leaves a success unmarked.
   */
  private Holdfast.Builder serve(HttpServer made, String scheme, String... answers) {
    server = made;
    server.createContext(
        "/things",
        exchange -> {
          try (exchange) {
            String answer = answers[Math.min(seen.size(), answers.length - 1)];
            seen.add(exchange.getRequestHeaders());
            targets.add(exchange.getRequestURI().toString());
            exchange.getResponseHeaders().set("Holdfast-Time", NODES_TIME);
            if (answer.contains("!")) {
              exchange.getResponseHeaders().set("Holdfast-Refusal", "final");
            }
            if (answer.startsWith("2") && !answer.contains("?")) {
              exchange.getResponseHeaders().set("Holdfast-Success", "final");
            }
            if (answer.equals("429 {}")) {
              exchange.getResponseHeaders().set("Retry-After", "3600");
            }
            if (!answer.equals(HANG_UP)) {
              exchange.sendResponseHeaders(Integer.parseInt(answer.substring(0, 3)), 0);
              exchange
                  .getResponseBody()
                  .write(answer.substring(3).replaceAll("[!?]", "").getBytes(UTF_8));
            }
          }
        });
    server.start();
    return Holdfast.at(scheme + "://127.0.0.1:" + server.getAddress().getPort());
  }

  private static SSLContext selfSigned(Path file) throws Exception {
    var command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/keytool", "-keystore", file.toString()));
    command.addAll(
        List.of(
            "-genkeypair -keyalg EC -dname CN=node -ext san=ip:127.0.0.1 -storepass secret"
                .split(" ")));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), "secret".toCharArray());
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, "secret".toCharArray());
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}
