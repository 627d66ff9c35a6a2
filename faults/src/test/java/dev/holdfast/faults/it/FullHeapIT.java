package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.insist;
import static dev.holdfast.faults.it.Site.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.mistakes.Mistakes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Turns that fill a small heap with garbage, with their objects' fields, or all at once. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FullHeapIT {
  private static final String SHORTAGE = "The heap has all but run out";

  @AutoClose private static Site site;

  private final Node door = site.node(0);

  @BeforeAll
  static void start() throws IOException {
    site =
        new Site(
            "full-heap",
            "--nodes=3",
            "--shards=1",
            "--heap=256m",
            Site.NO_BALANCER,
            "--app=" + Jars.of(Mistakes.class));
  }

  @Test
  @Order(1)
  void turnsThatMakeFarMoreGarbageThanTheHeapHoldsAreLeftAlone() {
    for (int i = 0; i < 10; i++) {
      expect(204, insist(door, order("busy", "churn")));
    }

    assertThat(read(door, "/things/busy").body()).isEqualTo("10");
    assertThat(door.askAdmin("/parked").body()).doesNotContain("thing/busy");
    for (Node node : site.cluster.nodes()) {
      // The launcher keeps the log of a node's first run.
      Path log = site.cluster.folder().resolve("logs").resolve(node.name() + ".log");
      assertThat(log).content().contains("is ready for requests").doesNotContain(SHORTAGE);
    }
  }

  @Test
  @Order(2)
  void anObjectThatKeepsMoreThanTheHeapHoldsInAFieldKillsNoOwner() {
    for (int i = 0; i < 500; i++) {
      expect(204, insist(door, order("leaky", "leak")));
    }

    assertThat(site.cluster.nodes()).allMatch(Node::isRunning);
    assertThat(read(door, "/things/leaky").body()).isEqualTo("500");
  }

  @Test
  @Order(2)
  void norDoManyThatEachKeepALittleAndFallIdle() {
    for (int i = 0; i < 500; i++) {
      expect(204, insist(door, order("idle" + i, "leak")));
    }

    assertThat(site.cluster.nodes()).allMatch(Node::isRunning);
  }

  /** It leaks twice the heap, at up to 10 MB a second. */
  @Test
  @Order(2)
  void norDoesOneThatKeepsItInAStaticField() {
    for (int i = 0; i < 500; i++) {
      expect(204, insist(door, order("shared", "static")));
      Time.sleep(Duration.ofMillis(100));
    }

    assertThat(site.cluster.nodes()).allMatch(Node::isRunning);
    assertThat(read(door, "/things/shared").body()).isEqualTo("500");
  }

  @Test
  @Order(3)
  void aNodeSaysThatItsHeapRanOutThoughItHasLostItsRunFolder() {
    // The request comes in by the owner, so no node is left to repeat it.
    Node owner = site.cluster.placement("thing", "greedy").owner();
    owner.ask(order("greedy", "hoard"));
    await("the owner has died", () -> !owner.isRunning());
    owner.loseRunFolder();
    owner.start();
    await("it is back", owner::isReady);

    assertThat(owner.log()).content().contains("ended because its heap ran out");
  }

  private static Call order(String id, String mistake) {
    return Call.of("POST", "/things/" + id + "/request/" + mistake, "").withKey(site.newName());
  }
}
