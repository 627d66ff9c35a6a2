package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where calls go, among scripted nodes. Each answers with its own name. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GuideTest {
  private static final Call<Void, String> READ = Route.get("/things/{id}", String.class).at("a");
  private static final Call<Void, String> WRITE =
      Route.post("/things/{id}", Void.class, String.class).at("a");

  @AutoClose private final Node seed = new Node("seed");
  @AutoClose private final Node owner = new Node("owner");
  @AutoClose private Holdfast client;
  private volatile String ownersAddress = owner.address();

  GuideTest() throws IOException {}

  @Test
  void aChangeDoesNotGoToAnotherClusterThatHasTheOwnersAddress() {
    client = Holdfast.at(seed.url()).build();
    sendUntilAnsweredBy("owner", WRITE);

    owner.cluster = "theirs";

    assertThat(client.send(WRITE)).isEqualTo("seed");
  }

  @Test
  void norIsAReadRefusedBySomeOtherServerThatHasIt() {
    client = Holdfast.at(seed.url()).build();
    sendUntilAnsweredBy("owner", READ);

    owner.isNode = false;
    owner.status = 404;

    assertThat(client.send(READ)).isEqualTo("seed");
  }

  @Test
  void notEvenIfThatServersErrorsHaveACodeToo() {
    client = Holdfast.at(seed.url()).build();
    sendUntilAnsweredBy("owner", READ);

    owner.isNode = false;
    owner.body = "{'code':'no_route','message':'There is no such route.'}";
    owner.status = 404;

    assertThat(client.send(READ)).isEqualTo("seed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void notEvenIfItCopiesANodesError(boolean withItsMark) {
    client = Holdfast.at(seed.url()).build();
    sendUntilAnsweredBy("owner", READ);

    owner.isNode = false;
    owner.marksRefusals = withItsMark;
    owner.body = "{'status':404,'code':'not_found','detail':'There is no such thing.'}";
    owner.status = 404;

    assertThat(client.send(READ)).isEqualTo("seed");
  }

  /** Each attempt goes to either at random, and the seed never upgrades. */
  @ParameterizedTest
  @ValueSource(ints = {101, 404})
  void aWatchIsNeitherEndedNorFedByAServerThatIsNoNode(int status) throws Exception {
    try (var stranger = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      ownersAddress = "127.0.0.1:" + stranger.getLocalPort();
      client = Holdfast.at(seed.url()).build();
      var heard = new ConcurrentLinkedQueue<byte[]>();
      var watches = Stream.generate(() -> client.watch("/things/a", heard::add)).limit(20).toList();

      for (boolean wasTried = false; !wasTried; ) {
        try (Socket socket = stranger.accept()) {
          wasTried = answerAWatch(socket, status);
          while (wasTried
              && status == 101
              && heard.isEmpty()
              && socket.getInputStream().read() >= 0) {
            // Closing first could take the message back. A client that is fooled pings in the end.
          }
        } catch (SocketException | UncheckedIOException _) {
          // The client had given that attempt up.
        }
      }
      // The seed is asked again and again, if only because the stranger is shunned.
      int calls = seed.calls.get();
      while (seed.calls.get() < calls + 20 && heard.isEmpty()) {
        Thread.sleep(10);
      }

      assertThat(heard).isEmpty();
      assertThat(watches).noneMatch(watch -> watch.ended().isDone());
    }
  }

  /** Like many servers, it agrees to the first protocol on offer. Returns if it was a watch. */
  private static boolean answerAWatch(Socket socket, int status) throws Exception {
    var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
        .lines()
        .takeWhile(line -> !line.isEmpty())
        .map(line -> line.split(": ", 2))
        .forEach(parts -> headers.put(parts[0], parts[parts.length - 1]));
    String key = headers.get("Sec-WebSocket-Key");
    if (key == null) {
      return false;
    }
    byte[] digest =
        MessageDigest.getInstance("SHA-1")
            .digest((key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(UTF_8));
    String offer = headers.get("Sec-WebSocket-Protocol");
    String error = "{\"status\":404,\"code\":\"not_found\",\"detail\":\"Nothing.\"}";
    String answer =
        status == 404
            ? "HTTP/1.1 404 No\r\nContent-Length: " + error.length() + "\r\n\r\n" + error
            : "HTTP/1.1 101 Yes\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                + (offer == null
                    ? ""
                    : "Sec-WebSocket-Protocol: " + offer.split(",", 2)[0] + "\r\n")
                + ("Sec-WebSocket-Accept: " + Base64.getEncoder().encodeToString(digest))
                + "\r\n\r\n\u0082\u0001x";
    socket.getOutputStream().write(answer.getBytes(ISO_8859_1));
    return true;
  }

  @Test
  void butAnOwnersOwnRefusalIsBelieved() {
    client = Holdfast.at(seed.url()).build();
    sendUntilAnsweredBy("owner", READ);

    owner.body = "{'status':401,'code':'unauthorized','detail':'Who are you?'}";
    owner.status = 401;

    assertThatThrownBy(() -> client.send(READ)).isInstanceOf(HoldfastException.Refused.class);
  }

  @Test
  void aSupplierOfCredentialsMayLogInThroughItsOwnClient() {
    var isFirst = new AtomicBoolean(true);
    client =
        Holdfast.at(seed.url())
            .credentials(() -> Map.of("Token", isFirst.getAndSet(false) ? client.send(WRITE) : "t"))
            .build();

    assertThat(client.send(WRITE)).isIn("seed", "owner");
  }

  @Test
  void anOwnerWhoseNameTheJdkCannotCallIsReachedThroughASeed() {
    ownersAddress = "holdfast_node:7000";
    client = Holdfast.at(seed.url()).build();

    // The second map is asked for only once the first has been taken in.
    while (seed.maps.get() < 2) {
      assertThat(client.send(WRITE)).isEqualTo("seed");
    }
    assertThatThrownBy(() -> Holdfast.at("http://" + ownersAddress))
        .hasMessageContaining("underscore");
  }

  @Test
  void aClientWithNoMapReturnsToANodeThatFailedOnce() {
    client = Holdfast.at(seed.url(), owner.url()).onlyTheseNodes().build();
    owner.status = 503;
    while (owner.calls.get() == 0) {
      client.send(READ);
    }

    owner.status = 200;

    sendUntilAnsweredBy("owner", READ);
  }

  /** Only a refresh ends a shunning, so no time plays a part. */
  @Test
  void whenAllAreShunnedOneThatAnswers503IsPreferredToOneThatIsSilent() {
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);
    URI live = URI.create(seed.url() + "/");
    URI silent = URI.create(owner.url() + "/");
    var guide = new Guide(wire, List.of(live, silent), false);

    guide.wasSilent(silent);
    guide.failed(live);

    assertThat(Stream.generate(() -> guide.nodeFor(WRITE, false)).limit(100)).containsOnly(live);
    wire.close();
  }

  @Test
  void aLargeMapThatIsWhollyStaleIsReplacedFromASeed() throws InterruptedException {
    ownersAddress =
        IntStream.range(0, 20_000)
            .mapToObj(i -> "127.1.%d.%d:1".formatted(i / 250, i % 250 + 1))
            .collect(Collectors.joining("','"));
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);
    var guide = new Guide(wire, List.of(URI.create(seed.url())), true);
    while (!guide.headers(Map.of()).containsKey("Holdfast-Cluster")) {
      guide.refresh(Map.of());
      Thread.sleep(10);
    }

    ownersAddress = owner.address();

    while (seed.maps.get() < 2
        || !guide.nodeFor(READ, true).equals(URI.create(owner.url() + "/"))) {
      guide.refresh(Map.of());
      Thread.sleep(100);
    }
    wire.close();
  }

  @Test
  void aRepeatDoesNotLookForASeedAmongAddressesThatCannotBeUsed() throws InterruptedException {
    ownersAddress =
        IntStream.rangeClosed(1, 250)
            .mapToObj(i -> "127.1.0." + i + ":1")
            .collect(Collectors.joining("','"));
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);
    URI given = URI.create(seed.url() + "/");
    var guide = new Guide(wire, List.of(given), true);
    while (guide.nodeFor(READ, true).equals(given)) {
      guide.refresh(Map.of());
      Thread.sleep(10);
    }

    guide.wasSilent(guide.nodeFor(READ, true));

    assertThat(Stream.generate(() -> guide.nodeFor(READ, false)).limit(100)).containsOnly(given);
    wire.close();
  }

  /** One at a time, a few dead seeds would use up a whole call. */
  @Test
  void whileNoMapComesAllSeedsAreAskedAtOnce() throws InterruptedException {
    seed.status = 503;
    owner.status = 503;
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);
    var guide = new Guide(wire, List.of(URI.create(seed.url()), URI.create(owner.url())), true);

    do {
      seed.maps.set(0);
      owner.maps.set(0);
      guide.refresh(Map.of());
      Thread.sleep(1000);
    } while (seed.maps.get() == 0 || owner.maps.get() == 0);
    wire.close();
  }

  @Test
  void aFirstAttemptAvoidsASilentNodeEvenOnceItsShunningHasLapsed() throws InterruptedException {
    URI live = URI.create(seed.url() + "/");
    URI hung = URI.create(owner.url() + "/");
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);
    var guide = new Guide(wire, List.of(live, hung), false);
    guide.wasSilent(hung);
    do {
      Thread.sleep(100);
      guide.refresh(Map.of());
      guide.failed(live);
    } while (!guide.nodeFor(READ, false).equals(hung));

    assertThat(Stream.generate(() -> guide.nodeFor(READ, true)).limit(100)).containsOnly(live);

    guide.answered(hung);

    assertThat(guide.nodeFor(READ, true)).isEqualTo(hung);
    wire.close();
  }

  @Test
  void butWhileNoNodeIsShunnedItGetsItsShareAgain() throws InterruptedException {
    URI restarted = URI.create(owner.url() + "/");
    var wire = new Wire(HttpClient.newHttpClient(), Map::of);
    var guide = new Guide(wire, List.of(URI.create(seed.url()), restarted), false);
    guide.wasSilent(restarted);

    while (!guide.nodeFor(READ, true).equals(restarted)) {
      Thread.sleep(100);
      guide.refresh(Map.of());
    }
    wire.close();
  }

  private void sendUntilAnsweredBy(String name, Call<Void, String> call) {
    String answer;
    do {
      answer = client.send(call);
    } while (!answer.equals(name));
  }

  private final class Node implements AutoCloseable {
    final AtomicInteger maps = new AtomicInteger();
    final AtomicInteger calls = new AtomicInteger();
    final HttpServer server;
    volatile String cluster = "ours";
    volatile boolean isNode = true;
    volatile boolean marksRefusals;
    volatile int status = 200;
    volatile String body;

    Node(String name) throws IOException {
      body = "'" + name + "'";
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext("/things", it -> answer(it, calls, body));
      server.createContext("/.holdfast/map", it -> answer(it, maps, map()));
      server.start();
    }

    String address() {
      return "127.0.0.1:" + server.getAddress().getPort();
    }

    String url() {
      return "http://" + address();
    }

    @Override
    public void close() {
      server.stop(0);
    }

    private String map() {
      return "{'cluster':'%s','nodes':['%s'],'owners':[0],".formatted(cluster, ownersAddress)
          + "'types':{'GET /things/{}':'thing','POST /things/{}':'thing'}}";
    }

    private void answer(HttpExchange exchange, AtomicInteger count, String json)
        throws IOException {
      try (exchange) {
        count.incrementAndGet();
        String meant = exchange.getRequestHeaders().getFirst("Holdfast-Cluster");
        exchange.getResponseHeaders().set("Holdfast-Success", "final");
        if (isNode && status >= 400 && cluster.equals(meant)) {
          exchange.getResponseHeaders().set("Holdfast-Answered-By", cluster);
        }
        if (marksRefusals) {
          exchange.getResponseHeaders().set("Holdfast-Refusal", "final");
        }
        exchange.sendResponseHeaders(meant == null || meant.equals(cluster) ? status : 503, 0);
        exchange.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
      }
    }
  }
}
