package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.insist;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Code that would fill a small heap, or end the process, fails by itself and stops no node. */
class CheckpointsIT {
  @AutoClose private static Site site;

  private final Node node = site.node(0);

  @BeforeAll
  static void start() throws IOException {
    site =
        new Site(
            "checkpoints",
            "--nodes=3",
            "--shards=1",
            "--heap=256m",
            "--app=" + Jars.of(Mistakes.class));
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
  void aHandlerCannotHaltTheProcess() {
    expect(500, node.ask(order("quitter", "request/halt")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"hoard", "huge", "buffer", "append"})
  void anAuthenticatorThatWouldFillTheHeapFailsItsRequest(String mistake) {
    expect(500, node.ask(Call.get("/things/a?mistake=" + mistake)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"copies", "reference", "padding", "number", "range", "linked"})
  void soDoesOneThatHasTheJdkFillIt(String mistake) {
    expect(500, node.ask(Call.get("/things/a?mistake=" + mistake)));
  }

  @Test
  void noCallerIsJudgedByWhatAnOverflowLeftHalfChanged() {
    for (int i = 0; i < 3; i++) {
      expect(500, node.ask(Call.get("/things/a?mistake=overflowHalfway")));
      expect(200, insist(node, Call.get("/things/a?mistake=inspect")));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"overflowInATask", "overflowInAStage"})
  void norByWhatOneLeftThatTheJdkSwallowed(String mistake) {
    node.ask(Call.get("/things/a?mistake=" + mistake));

    expect(200, insist(node, Call.get("/things/a?mistake=inspect")));
  }

  @Test
  void oneThatCatchesEverythingFailsItsRequestToo() {
    expect(500, node.ask(Call.get("/things/a?mistake=huge&caught=yes")));
  }

  @Test
  void noAuthenticatorHandlerOrFeedMeetsWhatAStopLeftHalfChanged() {
    Node owner = site.cluster.placement("thing", "shared").owner();
    var messages = new AtomicInteger();
    try (var watcher = new Watcher(owner.http(), "shared", _ -> messages.incrementAndGet())) {
      await("it has the view", () -> messages.get() > 0);

      expect(500, owner.ask(Call.get("/things/shared?mistake=halfway")));

      expect(200, insist(owner, Call.get("/things/shared?mistake=inspect")));
      expect(204, insist(owner, order("shared", "request/inspect")));
      await("it has the new load's view", () -> messages.get() >= 2);
      int before = messages.get();
      expect(204, insist(owner, order("shared", "feed/inspect")));
      await("it has the change", () -> messages.get() > before);
      assertThat(watcher.isOpen()).isTrue();
    }
  }

  @Test
  void aClassWhoseInitializerOverflowedTheStackBecomesUsableAgain() {
    // This stop brings a load in which no other test has initialized the class.
    expect(500, node.ask(Call.get("/things/a?mistake=huge")));

    expect(200, insist(node, Call.get("/things/a?mistake=initializer")));

    await("it is usable", () -> node.ask(Call.get("/things/a?mistake=inspect")).status() == 200);
  }

  @Test
  void oneThatOnlyMakesMoreGarbageThanTheHeapHoldsIsLeftAlone() {
    // On a busy machine an attempt may run out of time, which is not what this is about.
    await("it is served", () -> node.ask(Call.get("/things/a?mistake=churn")).status() == 200);
  }

  @Test
  void aFeedThatWouldFillTheHeapLosesItsWatchersAndIsNamed() {
    var messages = new AtomicInteger();
    try (var watcher = new Watcher(node.http(), "greedy", _ -> messages.incrementAndGet())) {
      await("it has the view", () -> messages.get() > 0);
      node.ask(order("greedy", "feed/hoard"));
      await("it is disconnected", () -> !watcher.isOpen());
    }

    assertThat(node.askAdmin("/parked").body()).contains("thing/greedy", "feed news");
  }

  private static Call order(String id, String mistake) {
    return Call.of("POST", "/things/" + id + "/" + mistake, "").withKey(site.newName());
  }
}
