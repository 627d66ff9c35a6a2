package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.holdfast.client.HoldfastException.NotRun;
import dev.holdfast.client.HoldfastException.OutcomeUnknown;
import dev.holdfast.client.HoldfastException.UnreadableAnswer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client with no map, and a scripted node that checks clusters and times as a real one does. */
class GreetingsTest {
  private static final Call<Void, Integer> READ = Route.get("/a/{id}", Integer.class).at("a");
  private static final Call<Void, Integer> WRITE =
      Route.post("/a/{id}", Void.class, Integer.class).at("a");

  private final List<String> keysThatRan = new CopyOnWriteArrayList<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Holdfast client;
  private volatile String cluster = "ours";
  private volatile Duration ahead = Duration.ZERO;
  private volatile boolean stripsKeyTime;

  /** What a proxy answers to everything while it has no node, or 0. */
  private volatile int proxysStatus;

  private volatile boolean keepsGreetingsBack;
  private final AtomicInteger greetings = new AtomicInteger();
  private volatile Success success = new Success(200, "7", Map.of());

  private record Success(int status, String body, Map<String, String> headers) {}

  GreetingsTest() throws IOException {
    server.createContext("/", this::serve);
    server.start();
    client =
        Holdfast.at("http://127.0.0.1:" + server.getAddress().getPort())
            .onlyTheseNodes()
            .patience(Duration.ofSeconds(8))
            .build();
  }

  @AfterEach
  void stop() {
    client.close();
    server.stop(0);
  }

  @Test
  void theFirstChangeOfAClientWhoseClockIsHoursSlowRuns() {
    ahead = Duration.ofHours(3);

    assertThat(client.send(WRITE)).isEqualTo(7);
  }

  @Test
  void soDoesTheFirstAfterItsClockWasPutRight() {
    var error = new AtomicReference<>(Duration.ofHours(1));
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);
    URI node = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    var guide = new Guide(wire, List.of(node), false, () -> Instant.now().plus(error.get()));
    new Delivery(WRITE, wire, guide, Duration.ofSeconds(30)).run();

    error.set(Duration.ZERO);
    new Delivery(WRITE, wire, guide, Duration.ofSeconds(30)).run();

    assertThat(keysThatRan).hasSize(2);
    wire.close();
  }

  @Test
  void aKeyThatAClientMadeKeepsItsAgeInALaterCall() {
    client.send(WRITE);
    ahead = Duration.ofHours(3);
    client.send(READ);

    assertThatThrownBy(() -> client.send(WRITE.key(keysThatRan.getFirst())))
        .isInstanceOf(OutcomeUnknown.class)
        .hasMessageContaining("key_expired");
    assertThat(keysThatRan).hasSize(1);
  }

  @Test
  void noChangeIsSentThroughAProxyThatStripsItsKeysTime() {
    stripsKeyTime = true;

    assertThatThrownBy(() -> client.send(WRITE)).isInstanceOf(NotRun.class);
    assertThat(keysThatRan).isEmpty();
    assertThat(client.send(READ)).isEqualTo(7);
  }

  @Test
  void aChangeDoesNotGoToAnotherClusterThatHasTakenTheAddress() {
    client.send(READ);
    cluster = "theirs";

    assertThatThrownBy(() -> client.send(WRITE)).isInstanceOf(OutcomeUnknown.class);
    assertThat(keysThatRan).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {404, 401})
  void norIfAProxyAnsweredTheFirstGreetingsItself(int status) {
    proxysStatus = status;
    for (int i = 0; i < 5; i++) {
      assertThatThrownBy(() -> client.send(WRITE)).isInstanceOf(OutcomeUnknown.class);
    }
    proxysStatus = 0;
    client.send(READ);
    cluster = "theirs";

    assertThatThrownBy(() -> client.send(WRITE)).isInstanceOf(OutcomeUnknown.class);
    assertThat(keysThatRan).isEmpty();
  }

  @Test
  void aProxyThatNeverPassesTheGreetingOnIsNotAskedForEver() {
    keepsGreetingsBack = true;

    for (int i = 0; i < 20; i++) {
      client.send(WRITE);
    }

    assertThat(keysThatRan).hasSize(20);
    assertThat(greetings).hasValue(4);
  }

  @ParameterizedTest
  @CsvSource({"200, Thank you, Content-Language, en", "303, '', Location, /b"})
  void aSuccessWithTextOrARedirectSettlesAChangeAtOnce(
      int status, String body, String header, String value) {
    success = new Success(status, body, Map.of(header, value));

    assertThatThrownBy(() -> client.send(WRITE))
        .isInstanceOfSatisfying(
            UnreadableAnswer.class, it -> assertThat(it.body()).isEqualTo(body));
    assertThat(client.send(Route.post("/a/{id}", Void.class, Void.class).at("a"))).isNull();
    assertThat(keysThatRan).hasSize(2);
  }

  @Test
  void aRedirectThatSaysToAskElsewhereIsNoSilentSuccess() {
    success = new Success(307, "", Map.of("Location", "/b"));

    assertThatThrownBy(() -> client.send(Route.post("/a/{id}", Void.class, Void.class).at("a")))
        .isInstanceOf(UnreadableAnswer.class);
  }

  private void serve(HttpExchange exchange) throws IOException {
    if (proxysStatus != 0) {
      answer(exchange, proxysStatus, "No backend");
      return;
    } else if (keepsGreetingsBack && !exchange.getRequestURI().getPath().startsWith("/a/")) {
      greetings.incrementAndGet();
      answer(exchange, 404, "No such path");
      return;
    }
    long now = System.currentTimeMillis() + ahead.toMillis();
    String meant = exchange.getRequestHeaders().getFirst("Holdfast-Cluster");
    String keyTime = exchange.getRequestHeaders().getFirst("Holdfast-Key-Time");
    exchange.getResponseHeaders().set("Holdfast-Time", Long.toString(now));
    exchange.getResponseHeaders().set("Holdfast-Answered-By", cluster);
    if (meant != null && !meant.equals(cluster)) {
      answer(exchange, 503, "{\"code\":\"wrong_cluster\"}");
    } else if (keyTime != null
        && !stripsKeyTime
        && Long.parseLong(keyTime) < now - Duration.ofMinutes(50).toMillis()) {
      answer(exchange, 412, "{\"code\":\"key_expired\"}");
    } else if (!exchange.getRequestURI().getPath().startsWith("/a/")) {
      answer(exchange, 404, "{\"code\":\"no_route\"}");
    } else {
      keysThatRan.addAll(exchange.getRequestHeaders().getOrDefault("Idempotency-Key", List.of()));
      exchange.getResponseHeaders().set("Holdfast-Success", "final");
      success.headers.forEach(exchange.getResponseHeaders()::set);
      answer(exchange, success.status, success.body);
    }
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
