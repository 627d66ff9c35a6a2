package dev.holdfast.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.host.security.Tls;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.SocketBudget;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each answer gives the request's target, the length of its body, and where it was served. */
@Timeout(120)
class SharedLoopTest {
  private final Loop shared = new Loop("test-shared");
  private final List<RawClient> clients = new ArrayList<>();
  private final HttpServer server;

  SharedLoopTest() throws IOException {
    server =
        new HttpServer(
            "test-http",
            new InetSocketAddress("127.0.0.1", 0),
            Tls.OFF,
            1,
            shared,
            HttpLimits.forClients(new SocketBudget(99), 256 << 20),
            _ -> this::serve);
  }

  @AfterEach
  void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    server.close();
    shared.close();
  }

  @Test
  void aNewConnectionIsServedWithoutTheSharedLoop() throws IOException {
    CompletableFuture<Void> resume = holdUpSharedLoop();

    assertThat(connect().get("/").read().body()).isEqualTo("/ 0 own");
    resume.complete(null);
  }

  @Test
  void aLongBurstPassesTheRestOfItsConnectionsOnWithAllThatTheyBrought() throws IOException {
    for (int i = 0; i < 10; i++) {
      connectToSharedLoop();
    }
    CompletableFuture<Void> resume = holdUpSharedLoop();
    for (RawClient client : clients) {
      client.send(
          "GET /slow HTTP/1.1\r\n\r\nPOST /large HTTP/1.1\r\nContent-Length: 30000\r\n\r\n");
      client.send("x".repeat(30_000)).socket.shutdownOutput();
    }
    resume.complete(null);

    var slow = new ArrayList<String>();
    for (RawClient client : clients) {
      slow.add(client.read().body());
      assertThat(client.read().body()).isEqualTo("/large 30000 own");
      assertThat(client.isAtEnd()).isTrue();
    }
    assertThat(slow).filteredOn("/slow 0 own"::equals).hasSizeGreaterThanOrEqualTo(9);
  }

  @Test
  void aConnectionThatWasPassedOnInTheMiddleOfARequestIsReadOnAndComesBack() throws IOException {
    RawClient client = connectToSharedLoop();
    CompletableFuture<Void> resume = holdUpSharedLoop();
    client.send("GET /slow HTTP/1.1\r\n\r\nPOST /large HTTP/1.1\r\nContent-Length: 500000\r\n\r\n");
    client.send("x".repeat(30_000));
    resume.complete(null);
    client.read();

    assertThat(client.send("x".repeat(470_000)).read().body()).startsWith("/large 500000");
    awaitSharedLoop(client);
  }

  @Test
  void aConnectionThatIdlesOnTheSharedLoopMakesWayForANewcomer() throws IOException {
    for (int i = 0; i < 99; i++) {
      connectToSharedLoop();
    }
    for (int tick = 0; tick < 4; tick++) {
      var passed = new CompletableFuture<Void>();
      shared.execute(() -> shared.after(HttpThread.TICK_NANOS, () -> passed.complete(null)));
      passed.join();
    }

    assertThat(connect().get("/").read().status()).isEqualTo(200);
  }

  @Test
  void drainingAnswersTheRequestsOnTheSharedLoopToo() throws Exception {
    RawClient client = connectToSharedLoop().get("/never");

    server.drain(Duration.ofMillis(200));

    assertThat(client.read().status()).isEqualTo(503);
  }

  private void serve(Exchange exchange) {
    if (exchange.target().equals("/slow")) {
      new CompletableFuture<Void>().completeOnTimeout(null, 20, TimeUnit.MILLISECONDS).join();
    }
    if (!exchange.target().equals("/never")) {
      String where = shared.isCurrent() ? "shared" : "own";
      String text = "%s %d %s".formatted(exchange.target(), exchange.body().length, where);
      exchange.respond(new HttpAnswer(200, "text/plain", text.getBytes(US_ASCII)));
    }
  }

  private RawClient connect() throws IOException {
    clients.add(new RawClient(server.address()));
    clients.getLast().socket.setTcpNoDelay(true);
    return clients.getLast();
  }

  private RawClient connectToSharedLoop() throws IOException {
    RawClient client = connect();
    awaitSharedLoop(client);
    return client;
  }

  private static void awaitSharedLoop(RawClient client) {
    await()
        .pollInterval(Duration.ofMillis(1))
        .until(() -> client.get("/").read().body().endsWith("shared"));
  }

  private CompletableFuture<Void> holdUpSharedLoop() {
    var held = new CompletableFuture<Void>();
    var resume = new CompletableFuture<Void>();
    shared.execute(() -> {
      held.complete(null);
      resume.join();
    });
    held.join();
    return resume;
  }
}
