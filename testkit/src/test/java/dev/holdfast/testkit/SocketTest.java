package dev.holdfast.testkit;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SocketTest {
  @RegisterExtension final TestCluster cluster = TestCluster.of(SocketTest::define);

  record Move(int x) {}

  static final class Hall {
    final Context self;
    final Counter count;
    final Cell<String> closed;
    final OrderedMap<String, String> names;
    final Sockets guests;

    Hall(Context self) {
      this.self = self;
      count = self.counter("count");
      closed = self.cell("closed", String.class);
      names = self.map("names", String.class, String.class);
      guests = self.sockets("guests", this::heard, this::left);
    }

    Reply join(Request request) {
      String name = request.path("name");
      if (name.equals("stranger")) {
        return Reply.problem(403, "unknown", "Go away.");
      }
      Socket socket = guests.accept();
      names.put(socket.id(), name);
      guests.send(socket, "hello " + name);
      return name.equals("forgotten")
          ? Reply.noContent()
          : socket.withHeader("Sec-WebSocket-Protocol", "v1");
    }

    void heard(Socket socket, SocketMessage message) {
      if (!message.isText()) {
        guests.send(socket, message.bytes());
        return;
      }
      switch (message.text()) {
        case "count" -> guests.sendToAll(count.next());
        case "kick" -> guests.close(socket, 4000, "As asked.");
        case "delete" -> self.delete();
        case "throw" -> {
          guests.sendToAll(count.next());
          throw new IllegalStateException("as asked");
        }
        default -> guests.sendToAll(message.body(Move.class));
      }
    }

    void left(Socket socket) {
      closed.set(closed.get().orElse("") + names.get(socket.id()).orElseThrow() + ";");
      names.remove(socket.id());
    }

    Reply announce(Request request) {
      guests.sendToAll(count.next());
      return Reply.noContent();
    }
  }

  static void define(Definition app) {
    app.type("hall", Hall::new)
        .socket("/halls/{id}/live/{name}", Hall::join)
        .post("/halls/{id}/announce", Hall::announce)
        .post("/halls/{id}/accept", (hall, _) -> hall.guests.accept())
        .post("/halls/{id}/socket", (_, _) -> new Socket("1.1"))
        .get("/halls/{id}/count", (hall, _) -> Reply.ok(hall.count.get()))
        .get("/halls/{id}/closed", (hall, _) -> Reply.ok(hall.closed.get().orElse("")));
  }

  @Test
  void anObjectSendsToOneSocketOrToAll() {
    TestSocket ann = join("ann");
    TestSocket bob = join("bob");
    assertThat(ann.handshake().headers().first("Sec-WebSocket-Protocol")).contains("v1");

    ann.send(new byte[] {1, 2});
    ann.send(new Move(7));

    assertThat(ann.nextBytes()).containsExactly(1, 2);
    assertThat(ann.next(Move.class)).isEqualTo(new Move(7));
    assertThat(bob.next(Move.class)).isEqualTo(new Move(7));
    cluster.post("/halls/a/announce", "");
    assertThat(List.of(ann.next(), bob.next())).containsOnly("1");
  }

  @Test
  void anObjectRefusesASocket() {
    assertThat(cluster.connect("/halls/a/live/stranger").handshake().code()).isEqualTo("unknown");
  }

  @Test
  void aMistakeInAHandshakeFailsItsTurn() {
    assertThat(cluster.connect("/halls/a/live/forgotten").handshake().status()).isEqualTo(500);
    assertThat(cluster.post("/halls/a/accept", "").status()).isEqualTo(500);
    assertThat(cluster.post("/halls/a/socket", "").status()).isEqualTo(500);
  }

  @Test
  void writesAndWhatTheySendHappenOnceAndInOrderWheneverAnOwnerCrashes() {
    long counted = 0;
    int survivors = 0;
    for (int i = 0; i < 30; i++) {
      TestSocket ann = join("ann");
      TestSocket bob = join("bob");
      for (int sent = 0; sent < 10; sent++) {
        ann.send("count");
        cluster.advance(Duration.ofNanos(i * 20_000L));
      }
      cluster.crashOwner();

      for (int heard = 0; heard < 10; heard++) {
        counted++;
        assertThat(List.of(ann.next(Long.class), bob.next(Long.class))).containsOnly(counted);
      }
      cluster.advance(ofSeconds(1));
      survivors += ann.isOpen() && !ann.hasNext() && bob.isOpen() && !bob.hasNext() ? 1 : 0;
      ann.close();
      bob.close();
    }
    assertThat(survivors).isEqualTo(30);
    assertThat(cluster.get("/halls/a/count").as(Long.class)).isEqualTo(counted);
  }

  @Test
  void everyCloseIsHandledOnceWhoeverCausedIt() {
    join("client").close();
    TestSocket kicked = join("kicked");
    kicked.send("kick");
    kicked.send("count");
    assertThat(kicked.awaitClose()).isEqualTo(4000);
    TestSocket failed = join("failed");
    failed.send("throw");
    assertThat(failed.awaitClose()).isEqualTo(1011);
    TestSocket malformed = join("malformed");
    malformed.send("{\"x\":\"" + "é".repeat(200) + "\"}");
    assertThat(malformed.awaitClose()).isEqualTo(1007);
    join("lost").crashNode();

    cluster.advance(ofSeconds(20));

    assertThat(closed()).isEqualTo("client;kicked;failed;malformed;lost;");
    assertThat(cluster.get("/halls/a/count").as(Long.class)).isZero();
  }

  @Test
  void aQuietSocketStaysOpen() {
    TestSocket ann = join("ann");

    for (int i = 0; i < 6; i++) {
      cluster.advance(ofSeconds(15));
    }

    ann.send("count");
    assertThat(ann.next()).isEqualTo("1");
    assertThat(closed()).isEmpty();
  }

  @Test
  void aCrowdOnADeadNodeIsClosed() {
    List<TestSocket> crowd = Stream.generate(() -> join("x")).limit(700).toList();

    crowd.getFirst().crashNode();
    cluster.advance(ofSeconds(20));

    long lost = crowd.stream().filter(it -> !it.isOpen()).count();
    assertThat(lost).isBetween(257L, 699L);
    assertThat(closed()).isEqualTo("x;".repeat((int) lost));
  }

  @Test
  void deletionClosesEverySocketAndNewOnesFindAnEmptyObject() {
    TestSocket ann = join("ann");
    TestSocket bob = join("bob");
    ann.send("count");

    ann.send("delete");
    ann.send("count");

    assertThat(List.of(ann.awaitClose(), bob.awaitClose())).containsOnly(1001);
    TestSocket next = join("next");
    next.send("count");
    assertThat(next.next()).isEqualTo("1");
    cluster.advance(ofSeconds(20));
    assertThat(closed()).isEmpty();
    assertThat(next.isOpen()).isTrue();
  }

  private TestSocket join(String name) {
    TestSocket socket = cluster.connect("/halls/a/live/" + name);
    assertThat(socket.next()).isEqualTo("hello " + name);
    return socket;
  }

  private String closed() {
    return cluster.get("/halls/a/closed").as(String.class);
  }
}
