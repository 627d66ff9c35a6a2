package dev.holdfast.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.loop.Transport;
import dev.holdfast.server.process.SocketBudget;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ResettlingTest {
  private static final int CLIENTS = 8;
  private static final int ROUNDS = 500;

  private final List<HttpThread> threads = new ArrayList<>();

  @Test
  void connectionsThatChangeThreadsAtEveryChanceLoseNoRequest() throws Exception {
    var limits = HttpLimits.forClients(new SocketBudget(99), 256 << 20);
    for (int i = 0; i < 3; i++) {
      threads.add(
          new HttpThread(
              new Loop("test-http"),
              limits,
              new MemoryBudget(1 << 20),
              loop -> exchange -> echo(loop, exchange),
              new Crew(3, System.nanoTime()),
              _ -> threads.get(ThreadLocalRandom.current().nextInt(3))));
    }
    InetSocketAddress address = listen();
    Callable<Integer> client = () -> countMoves(address);

    int moves = 0;
    try (var clients = Executors.newCachedThreadPool()) {
      for (Future<Integer> each : clients.invokeAll(Collections.nCopies(CLIENTS, client))) {
        moves += each.get();
      }
    }

    assertThat(moves).isGreaterThan(CLIENTS);
  }

  @Test
  void aRequestForWhichTheServerHasNoTimeIsNotHeldAgainstItsClient() throws Exception {
    var limits =
        new HttpLimits(
            new SocketBudget(99),
            1024,
            1024,
            4,
            1 << 20,
            Duration.ofMillis(1),
            Duration.ofHours(1));
    var hasTime = new AtomicBoolean();
    var gauge =
        new LoadGauge() {
          @Override
          public void report(Load load, long nowNanos) {}

          @Override
          public boolean hasTimeToRead(long burstNanos) {
            return hasTime.get();
          }
        };
    for (int i = 0; i < 2; i++) {
      threads.add(
          new HttpThread(
              new Loop("test-http"),
              limits,
              new MemoryBudget(1 << 20),
              loop -> exchange -> echo(loop, exchange),
              gauge,
              _ -> threads.get(hasTime.get() ? 1 : 0)));
    }

    try (var client = new RawClient(listen())) {
      client.get("/held");
      Thread.sleep(Duration.ofNanos(3 * HttpThread.TICK_NANOS));
      hasTime.set(true);

      assertThat(client.read().body()).startsWith("/held");
    }
  }

  @AfterEach
  void closeThreads() {
    threads.forEach(thread -> thread.loop().close());
  }

  private InetSocketAddress listen() throws IOException {
    HttpThread first = threads.getFirst();
    Channel listener =
        Transport.listen(
            first.loop(),
            new InetSocketAddress("127.0.0.1", 0),
            channel -> {
              first.loop().eventLoop().register(channel);
              first.adopt(channel, 0);
            });
    return (InetSocketAddress) listener.localAddress();
  }

  /** Its last request comes with the end of its stream. */
  private static int countMoves(InetSocketAddress address) throws Exception {
    int moves = 0;
    String last = "";
    try (var client = new RawClient(address)) {
      client.socket.setTcpNoDelay(true);
      for (int i = 1; i <= ROUNDS; i++) {
        client.send("GET /" + i).send(" HTTP/1.1\r\n\r\n");
        if (i == ROUNDS) {
          client.socket.shutdownOutput();
        }
        String[] answer = client.read().body().split(" ", -1);
        assertThat(answer).startsWith("/" + i, "true");
        moves += answer[2].equals(last) ? 0 : 1;
        last = answer[2];
      }
      assertThat(client.isAtEnd()).isTrue();
    }
    return moves;
  }

  private static void echo(Loop loop, Exchange exchange) {
    String echo =
        "%s %b %d"
            .formatted(
                exchange.target(),
                loop.eventLoop().inEventLoop(),
                Thread.currentThread().threadId());
    exchange.respond(new HttpAnswer(200, "text/plain", echo.getBytes(US_ASCII)));
  }
}
