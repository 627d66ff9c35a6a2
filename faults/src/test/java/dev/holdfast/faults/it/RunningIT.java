package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.expectHolder;
import static dev.holdfast.faults.it.Site.insist;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.PortBlock;
import dev.holdfast.faults.cluster.Shell;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** {@code ./holdfast cluster} and the admin routes, with the stand-in provider. */
class RunningIT {
  private static final Path FOLDER = Site.freshFolder("running");
  private static final PortBlock PORTS = PortBlock.reserve();

  private static Cluster cluster;

  @BeforeAll
  static void start() {
    cluster = Cluster.start(Cluster.checkout(), FOLDER, PORTS.base(), List.of("--nodes", "5"));
    assertThat(cluster.nodes()).as("ready once cluster.json is there").allMatch(Node::isReady);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    cluster.discardData();
    PORTS.close();
  }

  @BeforeEach
  void awaitFullStrength() {
    cluster.awaitFullStrength();
  }

  @Test
  void theDescriptionNamesEachNodesOwnProcessPortsAndFolder() throws IOException {
    JsonNode nodes = Json.parse(Files.readString(FOLDER.resolve("cluster.json"))).get("nodes");

    assertThat(nodes.valueStream().map(node -> Json.integer(node, "pid")))
        .hasSize(5)
        .doesNotHaveDuplicates()
        .doesNotContain((int) cluster.launcher().pid());
    assertThat(cluster.nodes()).map(Node::name).containsExactly("n1", "n2", "n3", "n4", "n5");
    for (Node node : cluster.nodes()) {
      assertThat(node.data()).isAbsolute().startsWith(FOLDER).isNotEmptyDirectory();
      assertThat(List.of(node.http().address(), node.admin().address()))
          .allMatch(url -> url.getHost().equals("127.0.0.1") && url.getPort() >= PORTS.base());
    }
  }

  @Test
  void everyNodeSaysWhereAnObjectIs() {
    for (Node node : cluster.nodes()) {
      for (String type : List.of("show", "account")) {
        await(node + " knows an owner", () -> cluster.placement(node, type, "any").isPresent());
        var placement = cluster.placement(node, type, "any").orElseThrow();
        assertThat(placement.replicas())
            .hasSize(3)
            .doesNotHaveDuplicates()
            .contains(placement.owner());
      }
    }
  }

  @Test
  void theGateWaitHistogramCountsAHoldAndHasABucketAtTenMilliseconds() {
    sellASeat("measured");

    String metrics =
        expect(200, cluster.placement("show", "measured").owner().askAdmin("/metrics")).body();

    assertThat(metrics)
        .contains("# TYPE holdfast_gate_wait_seconds histogram")
        .containsPattern("(?m)^holdfast_gate_wait_seconds_bucket\\{.*le=\"0.01\".*} \\d")
        .containsPattern("(?m)^holdfast_gate_wait_seconds_count(\\{.*})? [1-9]");
  }

  @Test
  void aDeadNodeIsReportedAndStaysDownUntilItsCommandIsRun() {
    Node dead = cluster.nodes().getLast();
    Node witness = cluster.nodes().getFirst();
    assertThat(upNodes(witness)).hasSize(5);

    dead.kill();

    await(dead + " is reported down", () -> !upNodes(witness).contains(dead.name()));
    assertThat(witness.askAdmin("/cluster").integer("underReplicatedShards")).isPositive();
    Time.sleep(Site.SILENCE);
    assertThat(cluster.launcher().isAlive()).isTrue();
    assertThat(dead.askAdmin("/health/ready").status()).isEqualTo(Answer.NOT_SENT);
    dead.start();
    cluster.awaitFullStrength();
    await(dead + " is reported up", () -> upNodes(witness).size() == 5);
  }

  @Test
  void aNodeThatCannotJoinYetAnswers503ToTheReadinessProbe() {
    Node node = cluster.nodes().getLast();
    cluster.coordinators().forEach(Member::pause);
    try {
      node.kill();
      node.start();

      await("its admin port is open", () -> node.askAdmin("/health/ready").status() > 0);
      expect(503, node.askAdmin("/health/ready"));
    } finally {
      cluster.coordinators().forEach(Member::resume);
    }
    await("it is ready", node::isReady);
  }

  @Test
  void aNodeThatHasStalledIsReadyButHasNothingToSpare() {
    Node node = cluster.nodes().get(1);
    await("it has time to spare", () -> node.askAdmin("/health/spare").status() == 200);

    node.pause();
    Time.sleep(Site.SILENCE);
    node.resume();

    await("it asks to be spared", () -> node.askAdmin("/health/spare").status() == 503);
    expect(200, node.askAdmin("/health/ready"));
  }

  @Test
  void aSignalStopsTheNodesAndTheSameFolderBringsTheSameClusterBack() {
    String hold = sellASeat("lasting");
    // The launcher stops only the nodes that it started, and other tests have restarted some.
    restart();

    for (String signal : Shell.ignores("INT") ? List.of("TERM") : List.of("TERM", "INT")) {
      Shell.signal(signal, cluster.launcher().pid());
      await("the launcher has gone", () -> !cluster.launcher().isAlive());
      assertThat(cluster.members()).noneMatch(Member::isRunning);

      restart();
      expectHolder(cluster.nodes().getFirst(), "lasting", 1, hold);
    }
  }

  private static void restart() {
    cluster.close();
    var starting = CompletableFuture.runAsync(RunningIT::start);
    Path description = FOLDER.resolve("cluster.json");
    await("the old description is removed", () -> Files.notExists(description));
    starting.join();
  }

  /** The stand-in provider may decline, so this tries until it does not. */
  private static String sellASeat(String show) {
    Node node = cluster.nodes().getFirst();
    insist(node, Call.createShow(show, 10, 120_000));
    for (int attempt = 0; attempt < 20; attempt++) {
      Call call = Call.hold(show, "buyer" + attempt, 1).withKey("key" + attempt);
      String hold = expect(201, insist(node, call)).text("hold");
      String path = "/shows/" + show + "/holds/" + hold;
      await("the provider has answered", () -> !Site.read(node, path).text("state").equals("held"));
      if (Site.read(node, path).text("state").equals("paid")) {
        return hold;
      }
    }
    throw new AssertionError("the stand-in provider approves nothing");
  }

  private static List<String> upNodes(Node witness) {
    return expect(200, witness.askAdmin("/cluster"))
        .json()
        .get("nodes")
        .valueStream()
        .filter(node -> node.required("up").booleanValue())
        .map(node -> Json.text(node, "name"))
        .toList();
  }
}
