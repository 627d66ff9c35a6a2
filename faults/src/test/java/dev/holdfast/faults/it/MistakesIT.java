package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.insist;
import static dev.holdfast.faults.it.Site.read;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Watcher;
import dev.holdfast.faults.mistakes.Mistakes;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** No mistake of one object's keeps the others down, on nodes with small heaps. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MistakesIT {
  @AutoClose private static Site site;

  private final Node door = site.node(0);
  private final Operator operator = new Operator(door);

  @BeforeAll
  static void start() throws IOException {
    site =
        new Site(
            "mistakes",
            "--nodes=3",
            "--shards=1",
            "--heap=256m",
            "--app=" + Jars.of(Mistakes.class));
  }

  @Test
  @Order(1)
  void anErrorOrAnEndlessChainOfCausesStopsNoNode() throws IOException {
    // Requests beyond a pipeline's depth are served from another stack than the first ones are.
    try (var socket = pipeline("GET /things/a", 1024, "GET /things/a?mistake=overflow")) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("node_error");
    }
    expect(500, insist(door, order("a", "request/causes")));
    var messages = new AtomicInteger();
    try (var watcher = new Watcher(door.http(), "a", _ -> messages.incrementAndGet())) {
      await("it has the view", () -> messages.get() > 0);
      expect(204, insist(door, order("a", "feed/overflow")));
      await("it is disconnected", () -> !watcher.isOpen());
    }

    assertThat(site.cluster.nodes()).allMatch(Node::isRunning);
  }

  @Test
  @Order(1)
  void anAuthenticatorOrAFeedThatNeverReturnsCostsOnlyItsOwnClients() {
    expect(500, door.ask(Call.get("/things/a?mistake=block")));
    var messages = new AtomicInteger();
    try (var bad = new Watcher(door.http(), "bad", _ -> messages.incrementAndGet())) {
      await("it has the view", () -> messages.get() == 1);
      expect(204, insist(door, order("bad", "feed/block")));
      await("it is disconnected", () -> !bad.isOpen());
    }
    assertThat(parked()).contains("feed news");

    try (var _ = new Watcher(door.http(), "good", _ -> messages.incrementAndGet())) {
      await("another feed is served", () -> messages.get() == 2);
    }
  }

  @Test
  @Order(2)
  void aStuckObjectShowsInStatusAndIsFreedBySuspendingIt() {
    expect(204, insist(door, order("stuck", "timer/block")));
    await("it is listed", () -> parked().contains("\"stuck\",\"event\":\"timer alarm/block\""));
    assertThat(operator.run("status").output()).containsPattern("thing/stuck +stuck");

    operator.expect(0, "suspend", "thing/stuck");
    await("its timer is parked", () -> parked().contains("Its object was suspended."));
    expect(503, door.ask(Call.get("/things/stuck")));
    operator.expect(0, "parked", "--drop=thing/stuck", "--event=timer alarm/block");
    operator.expect(0, "resume", "thing/stuck");

    assertThat(read(door, "/things/stuck").body()).isEqualTo("0");
  }

  @Test
  @Order(2)
  void killingItsOwnersInTheMiddleOfOneTurnDoesNotQuarantineAnObject() {
    expect(204, insist(door, order("innocent", "timer/sleep")));
    String running = "\"thing/innocent\",\"state\":\"stuck\"";
    for (int kills = 0; kills < 2; kills++) {
      await("its timer runs", () -> parked().contains(running));
      Node owner = site.cluster.placement("thing", "innocent").owner();
      owner.kill();
      owner.start();
      await("the node is back", () -> owner.isReady() && owner.seesFullStrength());
    }
    await("it is listed again", () -> parked().contains("thing/innocent"));

    assertThat(operator.run("status").output()).containsPattern("thing/innocent +stuck");
    operator.expect(0, "suspend", "thing/innocent");
    await("its timer is parked", () -> parked().contains("Its object was suspended."));
    operator.expect(0, "parked", "--drop=thing/innocent", "--event=timer alarm/sleep");
    operator.expect(0, "resume", "thing/innocent");
  }

  @Test
  @Order(3)
  void aTimerThatExhaustsTheHeapIsQuarantinedAndCanBeDropped() {
    var deaths = new AtomicInteger();
    expect(204, insist(door, order("greedy", "timer/hoard")));

    await(
        "it is quarantined",
        () -> {
          for (Node node : site.cluster.nodes()) {
            if (!node.isRunning()) {
              deaths.incrementAndGet();
              node.start();
            }
          }
          return site.cluster.nodes().stream().allMatch(Node::isReady)
              && parked().contains("Its object was quarantined.");
        });
    expect(204, insist(door, order("neighbour", "request/none")));
    operator.expect(0, "parked", "--drop=thing/greedy", "--event=timer alarm/hoard");

    assertThat(read(door, "/things/greedy").body()).isEqualTo("0");
    assertThat(site.cluster.nodes()).allMatch(Node::isRunning);
    assertThat(operator.run("status").output()).contains("ran out of heap in the last");
    assertThat(deaths).hasValue(2);
  }

  @Test
  @Order(4)
  void thousandsOfBlockedHandlersStopNoOtherObject() {
    IntStream.range(0, 2100)
        .parallel()
        .forEach(i -> expect(204, insist(door, order("blocked" + i, "timer/block"))));
    await("over 2,048 are stuck", () -> stuck() > 2048);

    expect(204, insist(door, order("free", "request/none")));
    assertThat(operator.run("status").exit()).isNotZero();
  }

  private int stuck() {
    var all = door.askAdmin("/parked").json();
    return all.path("stopped").size() + all.path("unlistedStopped").asInt(0);
  }

  private String parked() {
    return door.askAdmin("/parked").body();
  }

  private Socket pipeline(String request, int times, String last) throws IOException {
    URI address = door.http().address();
    var socket = new Socket(address.getHost(), address.getPort());
    String head = " HTTP/1.1\r\nHost: x\r\n";
    String all =
        (request + head + "\r\n").repeat(times) + last + head + "Connection: close\r\n\r\n";
    socket.getOutputStream().write(all.getBytes(UTF_8));
    return socket;
  }

  private static Call order(String id, String mistake) {
    return Call.of("POST", "/things/" + id + "/" + mistake, "").withKey(site.newName());
  }
}
