package dev.holdfast.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.security.Tls;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.SocketBudget;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AcceptingTest {
  private static final int NEWCOMERS = 100;

  /** In a flood the listener's next turn may be seconds away. */
  @Test
  void allWhoCameWhileTheThreadWasBusyAreAcceptedInOneTurn() throws Exception {
    var thread = new CompletableFuture<Loop>();
    Function<Loop, Service> service =
        loop -> {
          thread.complete(loop);
          return exchange -> exchange.respond(Problems.NO_ROUTE);
        };
    var address = new InetSocketAddress("127.0.0.1", 0);
    var limits = HttpLimits.forClients(new SocketBudget(2 * NEWCOMERS), 256 << 20);
    var newcomers = new ArrayList<RawClient>();
    var isBusy = new CompletableFuture<Boolean>();
    var mayGoOn = new CompletableFuture<Boolean>();
    var afterOneTurn = new CompletableFuture<Integer>();

    try (var server = new HttpServer("test-http", address, Tls.OFF, 1, limits, service);
        var regular = new RawClient(server.address())) {
      regular.get("/").read();
      Loop loop = thread.get();
      loop.execute(() -> {
        isBusy.complete(true);
        mayGoOn.join();
        loop.afterEachBurst(() -> {
          if (server.connections() > 1) {
            afterOneTurn.complete(server.connections());
          }
        });
      });
      isBusy.get();
      for (int i = 0; i < NEWCOMERS; i++) {
        newcomers.add(new RawClient(server.address()));
      }
      mayGoOn.complete(true);

      assertThat(afterOneTurn.get()).isEqualTo(1 + NEWCOMERS);
    } finally {
      for (RawClient newcomer : newcomers) {
        newcomer.close();
      }
    }
  }
}
