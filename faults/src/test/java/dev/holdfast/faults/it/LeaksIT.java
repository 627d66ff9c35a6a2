package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.insist;
import static dev.holdfast.faults.it.Site.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Watcher;
import dev.holdfast.faults.mistakes.Mistakes;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Code that would fill a small heap, or end the process, fails by itself and stops no node. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LeaksIT {
  @AutoClose private static Site site;

  private final Node node = site.node(0);
  private final Operator operator = new Operator(node);

  @BeforeAll
  static void start() throws IOException {
    site =
        new Site(
            "leaks", "--nodes=3", "--shards=1", "--heap=256m", "--app=" + Jars.of(Mistakes.class));
  }

  @BeforeEach
  void restartTheDead() {
    site.cluster.nodes().stream().filter(it -> !it.isRunning()).forEach(Node::start);
    await("all are ready", () -> site.cluster.nodes().stream().allMatch(Node::isReady));
  }

  @AfterEach
  void noNodeHasDied() {
    assertThat(site.cluster.nodes()).allMatch(Node::isRunning);
    expect(204, insist(node, order("neighbour", "request/none")));
  }

  @Test
  @Order(1)
  void aHandlerCannotHaltTheProcess() {
    expect(500, node.ask(order("quitter", "request/halt")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"hoard", "huge", "append"})
  @Order(1)
  void anAuthenticatorThatWouldFillTheHeapFailsItsRequest(String mistake) {
    expect(500, node.ask(Call.get("/things/a?mistake=" + mistake)));
  }

  @Test
  @Order(1)
  void aFeedThatWouldFillTheHeapLosesItsWatchersAndIsNamed() {
    var messages = new AtomicInteger();
    try (var watcher = new Watcher(node.http(), "greedy", _ -> messages.incrementAndGet())) {
      await("it has the view", () -> messages.get() > 0);
      node.ask(order("greedy", "feed/hoard"));
      await("it is disconnected", () -> !watcher.isOpen());
    }

    assertThat(node.askAdmin("/parked").body()).contains("thing/greedy", "feed news");
  }

  @Test
  @Order(1)
  void anObjectThatLeaksThroughItsFieldsGoesOn() {
    expect(204, insist(node, order("fields", "timer/leak")));

    await(
        "it has leaked more than a heap",
        () -> anyHasDied() || Integer.parseInt(read(node, "/things/fields").body()) > 200);

    operator.expect(0, "suspend", "thing/fields");
  }

  /** It comes last, because the memory stays taken. */
  @Test
  @Order(2)
  void anObjectThatLeaksThroughAStaticFieldIsSuspended() {
    expect(204, insist(node, order("static", "timer/leak-static")));

    await(
        "it is suspended",
        () ->
            anyHasDied()
                || node.askAdmin("/parked").body().contains("static\",\"state\":\"suspended"));
  }

  private static boolean anyHasDied() {
    return !site.cluster.nodes().stream().allMatch(Node::isRunning);
  }

  private static Call order(String id, String mistake) {
    return Call.of("POST", "/things/" + id + "/" + mistake, "").withKey(site.newName());
  }
}
