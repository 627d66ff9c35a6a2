package dev.holdfast.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Application;
import dev.holdfast.api.Authenticator;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.host.security.Tls;
import dev.holdfast.host.security.WebNames;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.request.KeyDates;
import dev.holdfast.runtime.serving.request.LateRepeats;
import dev.holdfast.server.admin.BrowserGuard;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.SocketBudget;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the two ports let through, and what they add to an answer. A ";" parts two headers. */
@Timeout(120)
class GatewayTest {
  private final AtomicInteger reached = new AtomicInteger();
  private volatile ObjectRequest lastRequest;
  private boolean authenticates;
  private boolean encrypted;
  private boolean givesUp;
  private boolean closesAtOnce;
  private Authenticator authenticator = _ -> Optional.of("ann");

  @Test
  void aRequestIsDroppedOnceItsClientHasWaitedAndClosed() throws IOException {
    givesUp = true;

    assertThat(ask("POST /things/queued", "").body()).contains("\"reason\":\"cancelled\"");
  }

  @Test
  void aClientThatClosedAtOnceIsAnsweredButNotKeptWaitingForEver() throws IOException {
    closesAtOnce = true;
    authenticates = true;

    assertThat(ask("POST /things/200", "").status()).isEqualTo(200);
    assertThat(ask("POST /things/queued", "").body()).contains("\"reason\":\"cancelled\"");
  }

  @Test
  void theAuthenticatorReadsEveryLineOfAHeader() throws IOException {
    var seen = new CopyOnWriteArrayList<String>();
    authenticates = true;
    authenticator =
        knock -> {
          knock.header("X-Tag").ifPresent(seen::add);
          knock.header("Cookie").ifPresent(seen::add);
          return Optional.of("ann");
        };

    assertThat(ask("GET /pages/p", "X-Tag: a;Cookie: b=1;x-tag: c;Cookie: d=2").status())
        .isEqualTo(200);
    assertThat(seen).containsExactly("a, c", "b=1; d=2");
  }

  @Test
  void aSuccessIsMarkedAsTheClustersOwn() throws IOException {
    assertThat(ask("POST /things/200", "").headers()).containsKey("holdfast-success");
    assertThat(ask("POST /things/204", "").headers()).containsKey("holdfast-success");
    assertThat(ask("GET /.holdfast/map", "").headers()).containsKey("holdfast-success");
    assertThat(ask("POST /things/409", "").headers()).doesNotContainKey("holdfast-success");
  }

  @Test
  void aHandlerGetsWhatItsRouteAsksForAndItsHeadersReplaceTheDefaults() throws IOException {
    RawClient.Reply reply = ask("GET /pages/p", "X-Tag: a;Other: b;x-tag: c");

    assertThat(reply.body()).isEqualTo("a, c from 127.0.0.1");
    assertThat(reply.headers())
        .containsEntry("content-type", "text/plain; charset=utf-8")
        .containsEntry("cache-control", "max-age=5")
        .containsKey("holdfast-success");
  }

  @Test
  void optionsIsAnsweredWithoutAnObject() throws IOException {
    assertThat(ask("OPTIONS /", "").status()).isEqualTo(200);
    assertThat(ask("OPTIONS *", "").status()).isEqualTo(200);
    RawClient.Reply reply = ask("OPTIONS /things/200", "");
    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.headers()).containsEntry("allow", "GET, HEAD, POST");
    assertThat(reached).hasValue(0);
  }

  @Test
  void aTargetMayBeAWholeUrl() throws IOException {
    assertThat(ask("GET http://shop.test:80/things/201?a=b", "").status()).isEqualTo(201);
  }

  @Test
  void noCacheMayKeepAnAnswer() throws IOException {
    for (String request : List.of("GET /things/200", "GET /things/410", "GET /no/route")) {
      assertThat(ask(request, "").headers()).containsEntry("cache-control", "no-store");
    }
  }

  @Test
  void anErrorNamesTheClusterToThoseWhoHaveNamedIt() throws IOException {
    for (String request : List.of("GET /things/410", "GET /no/route")) {
      assertThat(ask(request, "Holdfast-Cluster: ours").headers())
          .containsEntry("holdfast-answered-by", "ours");
      for (String header : List.of("", "Holdfast-Cluster: theirs")) {
        assertThat(ask(request, header).headers()).doesNotContainKey("holdfast-answered-by");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"-51, key_expired", "-100000, key_expired", "15, clock_ahead"})
  void aChangeWhoseKeyMayBeForgottenIsNeitherRunNorSettled(long minutesAhead, String code)
      throws IOException {
    long before = System.currentTimeMillis();

    RawClient.Reply reply =
        ask("POST /things/200", "Holdfast-Key-Time: " + (before + minutesAhead * 60_000));

    assertThat(reply.status()).isEqualTo(412);
    assertThat(reply.body()).contains(code);
    assertThat(reply.headers()).doesNotContainKeys("holdfast-refusal", "holdfast-success");
    assertThat(Long.parseLong(reply.headers().get("holdfast-time")))
        .isBetween(before, System.currentTimeMillis());
    assertThat(ZonedDateTime.parse(reply.headers().get("date"), RFC_1123_DATE_TIME).toEpochSecond())
        .isEqualTo(Long.parseLong(reply.headers().get("holdfast-time")) / 1000);
    assertThat(reached).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource({"-40", "0", "4"})
  void aChangeWhoseKeyIsStillKeptRuns(long minutesAhead) throws IOException {
    long time = System.currentTimeMillis() + minutesAhead * 60_000;

    assertThat(ask("POST /things/200", "Holdfast-Key-Time: " + time).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"noon", "1.5", "99999999999999999999"})
  void aKeysTimeThatIsNoWholeNumberIsABadRequest(String time) throws IOException {
    assertThat(ask("POST /things/200", "Holdfast-Key-Time: " + time).status()).isEqualTo(400);
  }

  @Test
  void theTimeOfACallersOwnKeyGoesToTheOwner() throws IOException {
    long time = System.currentTimeMillis();

    ask("POST /things/200", "Idempotency-Key: k;Holdfast-Key-Time: " + time);

    assertThat(KeyDates.dateOf(lastRequest)).hasValue(time);
  }

  @ParameterizedTest
  @CsvSource({"51, 1", "115, 1", "125, 0"})
  void aRepeatThatIsTooOldToRunIsLookedUpForAsLongAsItsAnswerIsDue(long minutes, int lookUps)
      throws IOException {
    long time = System.currentTimeMillis() - minutes * 60_000;

    RawClient.Reply reply =
        ask("POST /things/200", "Idempotency-Key: k;Holdfast-Key-Time: " + time);

    assertThat(reached).hasValue(lookUps);
    assertThat(reply.status()).isEqualTo(412);
    assertThat(reply.headers()).doesNotContainKeys("holdfast-refusal", "holdfast-success");
  }

  @Test
  void aGreetingIsToldTheClusterAndTheTime() throws IOException {
    RawClient.Reply reply = ask("GET /.holdfast/greeting", "Holdfast-Key-Time: 0");

    assertThat(reply.status()).isEqualTo(412);
    assertThat(reply.headers())
        .containsEntry("holdfast-answered-by", "ours")
        .containsKey("holdfast-time");
  }

  @Test
  void aClientsKeyExpiresThoughAProxyHasStrippedItsTime() throws IOException {
    String key = "Idempotency-Key: hf-%d-" + "0".repeat(32);
    long now = System.currentTimeMillis();

    assertThat(ask("POST /things/200", key.formatted(now - 3_600_000)).status()).isEqualTo(412);
    assertThat(ask("POST /things/200", key.formatted(now)).status()).isEqualTo(200);
  }

  @Test
  void onlyAChangeThatAsksGetsARedirectInAFormThatABrowserShowsIt() throws IOException {
    RawClient.Reply reply = ask("POST /things/303", "Holdfast-Status: wanted");

    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.headers())
        .containsEntry("holdfast-status", "303")
        .containsKey("holdfast-success");
    assertThat(ask("POST /things/303", "Holdfast-Cluster: ours").status()).isEqualTo(303);
    assertThat(ask("GET /things/301", "Holdfast-Status: wanted").status()).isEqualTo(301);
    assertThat(ask("POST /things/304", "Holdfast-Status: wanted").status()).isEqualTo(304);
  }

  @Test
  void aWebSocketNamesItsClusterInItsQuery() throws IOException {
    String socket = "Sec-WebSocket-Key: a";

    assertThat(ask("GET /things/200?holdfast-cluster=theirs", socket).status()).isEqualTo(503);
    assertThat(ask("GET /no/route?holdfast-cluster=ours", socket).status()).isEqualTo(404);
  }

  @Test
  void aRequestForAnotherClusterIsNeitherRunNorSettled() throws IOException {
    RawClient.Reply reply = ask("POST /things/200", "Holdfast-Cluster: theirs");

    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.headers()).doesNotContainKeys("holdfast-refusal", "holdfast-success");
    assertThat(reached).hasValue(0);
    assertThat(ask("POST /things/200", "Holdfast-Cluster: ours").status()).isEqualTo(200);
    assertThat(ask("GET /.holdfast/map", "").body()).contains("\"cluster\":\"ours\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          403 | Cookie: s=1;Origin: http://shop.test:8000
          403 | Cookie: s=1;Origin: https://blog.shop.test
          403 | Cookie: s=1;Origin: null
          403 | Cookie: s=1;Origin: http://shop.test;Sec-Fetch-Site: cross-site
          403 | Authorization: Basic YTpi;Origin: https://evil.test
          403 | Authorization: Bearer t;Authorization: Basic YTpi;Origin: https://evil.test
          403 | Cookie: s=1;Sec-Fetch-Site: same-site;Sec-Fetch-Dest: script
          403 | Cookie: s=1;Sec-Fetch-Site: cross-site;Sec-Fetch-Dest: iframe
          403 | Cookie: s=1;Sec-Fetch-Site: cross-site;Referer: https://friend.test.evil.test/
          200 | Cookie: s=1;Sec-Fetch-Site: cross-site;Referer: https://friend.test/
          200 | Cookie: s=1;Sec-Fetch-Site: cross-site;Sec-Fetch-Dest: document
          200 | Cookie: s=1;Sec-Fetch-Site: same-origin;Sec-Fetch-Dest: script
          200 | Cookie: s=1
          200 | Cookie: s=1;Origin: http://shop.test
          200 | Cookie: s=1;Origin: https://shop.test
          200 | Cookie: s=1;Origin: https://front.test;Sec-Fetch-Site: same-origin
          200 | Cookie: s=1;Origin: https://friend.test;Sec-Fetch-Site: cross-site
          200 | Authorization: Bearer t;Origin: https://other.test
          200 | Origin: https://other.test
          """)
  void anotherSitesPageCannotActAsItsVisitor(int status, String headers) throws IOException {
    authenticates = true;

    RawClient.Reply reply = ask("POST /things/200", "Host: shop.test;" + headers);

    assertThat(reply.status()).isEqualTo(status);
    assertThat(reached).hasValue(status == 200 ? 1 : 0);
    assertThat(reply.body().contains("--allow-origin")).isEqualTo(status == 403);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          same-origin | Cookie: s=1
          same-origin | Authorization: Basic YTpi;Referer: http://evil.test/
          same-origin | Cookie: s=1;Referer: https://friend.test.evil.test/
                      | Cookie: s=1;Referer: https://friend.test/
                      | Cookie: s=1;Sec-Fetch-Site: same-origin
                      | Authorization: Bearer t
          """)
  void aBrowserThatDoesNotSayWhosePageAsksIsToldToKeepTheAnswerFromOthers(
      String policy, String headers) throws IOException {
    authenticates = true;

    RawClient.Reply reply = ask("POST /things/200", "Host: shop.test;" + headers);

    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.headers().get("cross-origin-resource-policy")).isEqualTo(policy);
  }

  @Test
  void norCanAPlainPageUnderTheNameOfAnEncryptedPort() throws IOException {
    authenticates = true;
    encrypted = true;
    String headers = "Host: shop.test;Cookie: s=1;Origin: ";

    assertThat(ask("POST /things/200", headers + "http://shop.test").status()).isEqualTo(403);
    assertThat(ask("POST /things/200", headers + "https://shop.test").status()).isEqualTo(200);
  }

  @Test
  void cookiesMeanNothingWithoutAnAuthenticator() throws IOException {
    String headers = "Host: shop.test;Cookie: s=1;Origin: https://other.test";

    assertThat(ask("POST /things/200", headers).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          403 | POST /drop        | Host: 127.0.0.1:7001;Origin: http://evil.test
          403 | POST /drop        | Host: 127.0.0.1:7001;Origin: http://127.0.0.1:7000
          403 | POST /drop        | Host: 127.0.0.1:7001;Origin: null
          403 | POST /drop        | Host: evil.test:7001;Origin: http://evil.test:7001
          403 | GET /cluster      | Host: evil.test
          403 | GET /cluster      | Host: printer:7001
          403 | GET /cluster      | Host: evil.localhost:7001
          403 | GET /cluster      | Host: 127.0.0.1.evil.test:7001
          200 | GET /health/ready | Host: balancer.test
          200 | OPTIONS /health/ready | Host: balancer.test
          200 | POST /drop        | Host: 10.0.0.1:7001
          200 | POST /drop        | Host: [::1]:7001;Origin: http://[::1]:7001
          200 | POST /drop        | Host: localhost:9000;Origin: http://localhost:9000
          200 | POST /drop        | Host: Node1.test:7001;Origin: http://node1.test:7001
          200 | GET /metrics      | Host: upstream
          """)
  void noWebPageButTheConsoleReachesAnAdminPortWithoutAToken(
      int status, String request, String headers) throws IOException {
    Service routes = exchange -> exchange.respond(new Response(200, new byte[0]));

    RawClient.Reply reply =
        ask(_ -> new BrowserGuard(List.of("node1.TEST"), routes), request, headers);

    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.body().contains("--admin-host")).isEqualTo(status == 403);
  }

  private RawClient.Reply ask(String request, String headers) throws IOException {
    Application things =
        app -> {
          if (authenticates) {
            app.authenticator(authenticator);
          }
          app.type("thing", _ -> new Object())
              .get("/pages/{id}", (_, it) -> page(it))
              .withHeaders("X-Tag")
              .withClientAddress()
              .get("/things/{id}", (_, _) -> Reply.noContent())
              .post("/things/{id}", (_, _) -> Reply.noContent());
        };
    var appDefinition = AppDefinition.of(things, Map.of());
    var atlas = new Atlas("ours", new ShardMap(1), appDefinition::router, _ -> null);
    var friends = WebNames.of(List.of("https://Friend.test:443/"), List.of()).origins();
    var doorstep = new Doorstep("ours", new Origins(encrypted, friends));
    BiFunction<ObjectRequest, Consumer<Response>, Runnable> owner =
        (it, answer) -> run(appDefinition, it, answer);
    try (var node = new Loop("node")) {
      return ask(
          loop ->
              new Gateway(
                  loop,
                  node,
                  appDefinition,
                  doorstep,
                  new SideDoor(),
                  atlas,
                  owner,
                  (_, _) -> {},
                  1 << 20),
          request,
          headers);
    }
  }

  private RawClient.Reply ask(Function<Loop, Service> service, String request, String headers)
      throws IOException {
    var address = new InetSocketAddress("127.0.0.1", 0);
    var limits = HttpLimits.forClients(new SocketBudget(99), 256 << 20);
    try (var server = new HttpServer("test-http", address, Tls.OFF, 1, limits, service);
        var client = new RawClient(server.address())) {
      String lines = headers.isEmpty() ? "" : headers.replace(";", "\r\n") + "\r\n";
      client.send(request + " HTTP/1.1\r\n" + lines + "\r\n");
      if (givesUp) {
        await().during(Duration.ofMillis(300)).until(() -> reached.get() == 1);
        client.socket.shutdownOutput();
      }
      if (closesAtOnce) {
        client.socket.shutdownOutput();
      }
      return client.read();
    }
  }

  /** An object answers with the status that is its id. One has a queue that never moves. */
  private Runnable run(
      AppDefinition appDefinition, ObjectRequest request, Consumer<Response> answer) {
    reached.incrementAndGet();
    lastRequest = request;
    if (LateRepeats.has(request)) {
      answer.accept(Problems.KEY_EXPIRED);
      return () -> {};
    }
    if (request.object().id().equals("queued")) {
      return () -> answer.accept(Problems.overloaded(Refusal.CANCELLED));
    }
    answer.accept(
        request.path().startsWith("/pages/")
            ? appDefinition.router().invoke("", request)
            : new Response(Integer.parseInt(request.object().id()), "{}".getBytes(UTF_8)));
    return () -> {};
  }

  private static Reply page(Request request) {
    String text = request.header("X-Tag").orElseThrow() + " from " + request.clientAddress();
    return Reply.text("text/plain", text).withHeader("Cache-Control", "max-age=5");
  }
}
