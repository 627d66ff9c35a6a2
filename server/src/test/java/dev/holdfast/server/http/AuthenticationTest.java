package dev.holdfast.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.host.security.Tls;
import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.sandbox.CancellationPoints;
import dev.holdfast.server.feed.WatchRequest;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.SocketBudget;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class AuthenticationTest {
  @Test
  void aHandshakeIsJudgedOnlyOnceTheAnswersBeforeItHaveLeft() {
    var line = new Line(9);
    var budget = new MemoryBudget(1 << 20);
    var plain = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
    var handshake = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
    handshake.headers().add("Upgrade", "websocket");
    line.add(new Exchange(null, plain, RequestReader.NO_BODY, 0));
    line.add(new Exchange(null, handshake, RequestReader.NO_BODY, 0));
    var _ = line.admit();

    assertThat(line.canAdmit(budget)).isFalse();
    line.removeFirst();
    assertThat(line.canAdmit(budget)).isTrue();
  }

  @Test
  void laterChecksKeepTheTargetAndHeadersOfTheFirst() {
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "http://x/a?b=c");
    head.headers().add("Tag", "1").add("tag", "2");

    var kept =
        WatchRequest.of(
            new Routed.ToFeed(new ObjectAddress("sign", "s"), "sign"),
            new Exchange(null, head, RequestReader.NO_BODY, 0));

    assertThat(kept.target()).isEqualTo("/a?b=c");
    assertThat(kept.headers()).isEqualTo("\ntag:1, 2\n");
  }

  @Test
  void aStrangerWhoHangsUpIsNotTakenForAReader() {
    var onlyReaders = new CallerCheck(knock -> Optional.of(knock.method()).filter("GET"::equals));
    var passedOn = new ArrayList<Routed>();
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
    var write = new Exchange(null, head, RequestReader.NO_BODY, 0);

    try (var loop = new Loop("test")) {
      var authentication =
          new Authentication(loop, onlyReaders, new SideDoor(), (_, it) -> passedOn.add(it));
      loop.ask(
              () -> {
                authentication.add(write, new Routed.ToAtlas());
                write.abandon();
                return true;
              })
          .join();

      assertThat(loop.ask(() -> passedOn).join()).doesNotContain(new Routed.ToAtlas());
    }
  }

  @Test
  void theNextCallerDoesNotMeetTheThreadLocalsOfACallThatWasStopped() throws Exception {
    ThreadLocal<Boolean> halfChanged = ThreadLocal.withInitial(() -> false);
    var met = new AtomicBoolean();
    var keeper =
        new CallerCheck(_ -> {
          met.compareAndSet(false, halfChanged.get());
          halfChanged.set(true);
          CancellationPoints.beforeAllocating(Long.MAX_VALUE / 2);
          return Optional.of("me");
        });
    Function<Loop, Service> service =
        loop -> {
          var authentication =
              new Authentication(
                  loop, keeper, new SideDoor(), (it, _) -> it.respond(Problems.NODE_FAILED));
          return exchange -> authentication.add(exchange, new Routed.ToAtlas());
        };
    var address = new InetSocketAddress("127.0.0.1", 0);
    var limits = HttpLimits.forClients(new SocketBudget(99), 256 << 20);

    try (var server = new HttpServer("test-http", address, Tls.OFF, 1, limits, service);
        var client = new RawClient(server.address())) {
      client.send("GET / HTTP/1.1\r\n\r\n".repeat(20));
      for (int i = 0; i < 20; i++) {
        assertThat(client.read().status()).isIn(500, 429);
      }
    }

    assertThat(met).isFalse();
  }

  @Test
  void requestsThatWaitedBehindAStuckOneAreRefusedWithoutBeingAsked() throws Exception {
    var release = new CompletableFuture<Optional<String>>();
    var keeper =
        new CallerCheck(knock -> knock.path().equals("/slow") ? release.join() : Optional.of("me"));
    Function<Loop, Service> service =
        loop -> {
          var authentication =
              new Authentication(
                  loop, keeper, new SideDoor(), (it, _) -> it.respond(Problems.NO_ROUTE));
          return exchange -> authentication.add(exchange, new Routed.ToAtlas());
        };
    var address = new InetSocketAddress("127.0.0.1", 0);
    var limits = HttpLimits.forClients(new SocketBudget(99), 256 << 20);

    try (var server = new HttpServer("test-http", address, Tls.OFF, 1, limits, service);
        var client = new RawClient(server.address())) {
      client.send("GET /slow HTTP/1.1\r\n\r\n".repeat(4));

      assertThat(client.read().status()).isIn(500, 429);
      for (int i = 0; i < 3; i++) {
        assertThat(client.read().status()).isEqualTo(429);
      }
      await().until(() -> client.get("/fast").read().status() == 404);
    } finally {
      release.complete(Optional.empty());
    }
  }

  @Test
  void aNewCallerPassesTheQueueOfAnAddressWhoseCallHasHung() throws Exception {
    assertThat(isNewCallerAskedBefore("192.0.2.1")).isTrue();
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void andThatOfAStrangerWithAnAddressForEachToken() throws Exception {
    assertThat(isNewCallerAskedBefore("192.0.2.2")).as("the known bug is gone").isFalse();
    Assumptions.abort("known bug: journal/bugs/a-hoarding-authenticator-shut-clients-out.md");
  }

  private static boolean isNewCallerAskedBefore(String stranger) throws Exception {
    var first = new CompletableFuture<Source>();
    record Guest(Source source, CompletableFuture<Source> first) implements SideDoor.Visitor {
      @Override
      public boolean leavesIfLate() {
        return false;
      }

      @Override
      public Routed ask() {
        first.complete(source);
        return new Routed.ToAtlas();
      }

      @Override
      public void conclude(Verdicts.Trip trip, int index) {
        first.complete(source);
      }
    }
    var door = new SideDoor();
    var honest = new Source("proxy", "198.51.100.1");
    door.onHeldUp(new Source("192.0.2.1", "forged"));

    door.addAll(
        List.of(new Guest(new Source(stranger, "forged anew"), first), new Guest(honest, first)));

    return first.get().equals(honest);
  }

  @Test
  void aRegularIsServedWhileAStrangersCallHangsAgain() throws Exception {
    var hanging = new Semaphore(0);
    var release = new CompletableFuture<Optional<String>>();
    var keeper =
        new CallerCheck(knock -> {
          if (knock.query("token").orElseThrow().equals("good")) {
            return Optional.of("me");
          }
          hanging.release();
          return release.join();
        });
    Function<Loop, Service> service =
        loop -> {
          var authentication =
              new Authentication(
                  loop, keeper, new SideDoor(), (it, _) -> it.respond(Problems.NO_ROUTE));
          return exchange -> authentication.add(exchange, new Routed.ToAtlas());
        };
    var address = new InetSocketAddress("127.0.0.1", 0);
    var limits = HttpLimits.forClients(new SocketBudget(99), 256 << 20);

    try (var server = new HttpServer("test-http", address, Tls.OFF, 1, limits, service);
        var regular = new RawClient(server.address());
        var stranger = new RawClient(server.address())) {
      assertThat(regular.get("/a?token=good").read().status()).isEqualTo(404);
      assertThat(stranger.get("/a?token=bad").read().status()).isEqualTo(500);
      stranger.get("/a?token=worse");
      hanging.acquire(2);

      assertThat(regular.get("/b?token=good").read().status()).isEqualTo(404);

      release.complete(Optional.empty());
      assertThat(stranger.read().status()).as("it was not given up first").isEqualTo(401);
    } finally {
      release.complete(Optional.empty());
    }
  }
}
