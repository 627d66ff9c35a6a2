package dev.holdfast.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.security.Tls;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.SocketBudget;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PipelinesTest {
  private static final int CONNECTIONS = 40;
  private static final int DEPTH = 400;
  private static final String REQUEST = "GET /" + "a".repeat(46) + " HTTP/1.1\r\n\r\n";

  private final CompletableFuture<Loop> thread = new CompletableFuture<>();
  private final AtomicInteger inBurst = new AtomicInteger();
  private final AtomicInteger mostInABurst = new AtomicInteger();

  /** Any other client of the thread waits for the end of a burst. */
  @Test
  void noBurstServesAllThatManyConnectionsHavePipelined() throws Exception {
    var address = new InetSocketAddress("127.0.0.1", 0);
    var limits = HttpLimits.forClients(new SocketBudget(99), 256 << 20);
    var clients = new ArrayList<RawClient>();
    var allSent = new CompletableFuture<Boolean>();
    try (var server = new HttpServer("test-http", address, Tls.OFF, 1, limits, this::serviceOn)) {
      for (int i = 0; i < CONNECTIONS; i++) {
        clients.add(new RawClient(server.address()));
        clients.getLast().send(REQUEST).readHead();
      }
      thread.join().execute(allSent::join);
      for (RawClient client : clients) {
        client.send(REQUEST.repeat(DEPTH));
      }

      allSent.complete(true);

      for (RawClient client : clients) {
        for (int i = 0; i < DEPTH; i++) {
          assertThat(client.readHead().status()).isEqualTo(204);
        }
        client.close();
      }
    }
    assertThat(mostInABurst).hasValueLessThan(CONNECTIONS * DEPTH / 4);
  }

  private Service serviceOn(Loop loop) {
    thread.complete(loop);
    loop.afterEachBurst(() -> inBurst.set(0));
    return exchange -> {
      mostInABurst.accumulateAndGet(inBurst.incrementAndGet(), Math::max);
      exchange.respond(new HttpAnswer(204, "text/plain", RequestReader.NO_BODY));
    };
  }
}
