package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

    owner.status = 404;

    assertThat(client.send(READ)).isEqualTo("seed");
  }

  @Test
  void notEvenIfThatServersErrorsHaveACodeToo() {
    client = Holdfast.at(seed.url()).build();
    sendUntilAnsweredBy("owner", READ);

    owner.body = "{'code':'no_route','message':'There is no such route.'}";
    owner.status = 404;

    assertThat(client.send(READ)).isEqualTo("seed");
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
        exchange.sendResponseHeaders(meant == null || meant.equals(cluster) ? status : 503, 0);
        exchange.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
      }
    }
  }
}
