package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.coordinator.Founding;
import dev.holdfast.coordinator.ensemble.TestEnsemble;
import dev.holdfast.faults.cluster.FreePorts;
import dev.holdfast.host.security.Security;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Three whole nodes and a coordinator in one process, seen through their ports. */
@Timeout(180)
class NodeServerIT {
  private static final int NODES = 3;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<NodeServer> nodes = new ArrayList<>();
  private @TempDir Path folder;
  private TestEnsemble ensemble;
  private int basePort;

  @BeforeEach
  void startCluster() throws Exception {
    Path services = Files.createDirectories(folder.resolve("app/META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), Tallies.class.getName());
    ensemble = new TestEnsemble(folder.resolve("coordinator"), 1);
    ensemble.start(1);
    Founding.initialise(
        ensemble.connectString(), Security.OFF, ClusterSettings.ofNewCluster(6, NODES, NODES));
    basePort = FreePorts.run(3 * NODES);
    var starts =
        IntStream.range(0, NODES)
            .mapToObj(node -> threads.submit(() -> NodeServer.start(config(node, "app"))))
            .toList();
    for (Future<NodeServer> start : starts) {
      nodes.add(start.get());
    }
    await(() -> underReplicated(0) == 0);
  }

  @AfterEach
  void stopCluster() throws Exception {
    nodes.forEach(node -> threads.execute(node::close));
    threads.close();
    client.shutdownNow();
    ensemble.close();
  }

  @Test
  void everyNodeAnswersTheOperatorAlikeAndWithoutTheCoordinator() throws Exception {
    assertThat(call("POST", http(0, "/tallies/a")).body()).isEqualTo("1");
    int owner = ownerOf("a", 0);
    JsonNode placement = json(admin(0, "/objects/tally/a"));

    assertThat(placement.get("replicas").valueStream().map(JsonNode::asString))
        .containsExactlyInAnyOrder("n0", "n1", "n2");
    assertThat(call("GET", admin(owner, "/metrics")).body())
        .contains("holdfast_gate_wait_seconds_bucket{le=\"0.01\"}", "holdfast_log_syncs_total")
        .doesNotContain("holdfast_gate_wait_seconds_count 0");
    assertThat(call("GET", admin(0, "/objects/nothing/a")).statusCode()).isEqualTo(404);
    assertThat(call("GET", admin(0, "/objects/tally/a%20b")).statusCode()).isEqualTo(400);
    assertThat(call("POST", admin(0, "/cluster")).statusCode()).isEqualTo(405);
    assertThat(call("GET", http(0, "/cluster")).statusCode()).isEqualTo(404);

    ensemble.stop(1);
    for (int node = 0; node < NODES; node++) {
      assertThat(call("GET", admin(node, "/health/ready")).statusCode()).isEqualTo(200);
      assertThat(call("OPTIONS", admin(node, "/health/ready")).statusCode()).isEqualTo(200);
      assertThat(json(admin(node, "/objects/tally/a"))).isEqualTo(placement);
      assertThat(underReplicated(node)).isZero();
    }
  }

  @Test
  void aPageOfAnotherSiteCannotUseTheAdminPort() throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (basePort + 1) + "/cluster"))
            .header("Origin", "http://evil.test");

    assertThat(client.send(request.build(), HttpResponse.BodyHandlers.ofString()).statusCode())
        .isEqualTo(403);
  }

  @Test
  void aNodeThatIsStoppingCanBeScrapedUntilItsPortCloses() throws Exception {
    Future<?> stopping = threads.submit(nodes.getFirst()::close);

    assertThatThrownBy(
            () -> {
              while (true) {
                assertThat(call("GET", admin(0, "/metrics")).statusCode()).isEqualTo(200);
              }
            })
        .hasCauseInstanceOf(IOException.class);
    stopping.get();
  }

  @Test
  void anOwnerThatStopsUnderLoadHandsOverAndNoRequestToAnotherNodeFails() throws Exception {
    int owner = ownerOf("a", 0);
    int other = (owner + 1) % NODES;
    var going = new AtomicBoolean(true);
    var answered = new AtomicInteger();
    Callable<Void> caller =
        () -> {
          while (going.get()) {
            assertThat(call("POST", http(other, "/tallies/a")).statusCode()).isEqualTo(200);
            answered.incrementAndGet();
          }
          return null;
        };
    var callers = IntStream.range(0, 8).mapToObj(_ -> threads.submit(caller)).toList();
    try {
      await(() -> answered.get() > 200);
      nodes.get(owner).close();

      assertThat(ownerOf("a", other)).isNotEqualTo(owner);
      JsonNode cluster = json(admin(other, "/cluster"));
      assertThat(cluster.get("underReplicatedShards").asInt()).isEqualTo(6);
      assertThat(cluster.get("nodes").get(owner).get("up").asBoolean()).isFalse();
      nodes.set(owner, NodeServer.start(config(owner, "app")));
      await(() -> underReplicated(other) == 0);
    } finally {
      going.set(false);
    }

    for (Future<Void> each : callers) {
      each.get();
    }
    assertThat(json(http(owner, "/tallies/a")).asInt()).isEqualTo(answered.get());
  }

  @Test
  void aRequestInHandIsAnsweredBeforeItsNodeStops() throws Exception {
    int door = (ownerOf("slow", 0) + 1) % NODES;
    var inHand = callLater("POST", http(door, "/tallies/slow/block"));
    await(Tallies.BLOCKED::hasQueuedThreads);

    Future<?> stop = threads.submit(nodes.get(door)::close);
    await(() -> call("GET", admin(door, "/health/ready")).statusCode() == 503);
    Tallies.BLOCKED.release();

    assertThat(inHand.get().statusCode()).isEqualTo(204);
    stop.get();
  }

  @Test
  void aCrowdOfBlockedHandlersHoldsUpNoOtherObject() throws Exception {
    int crowd = 120;
    try {
      for (int i = 0; i < crowd; i++) {
        callLater("POST", http(0, "/tallies/stuck" + i + "/block"));
      }
      await(() -> Tallies.BLOCKED.getQueueLength() >= crowd);

      for (int i = 0; i < 20; i++) {
        assertThat(call("POST", http(1, "/tallies/free" + i)).body()).isEqualTo("1");
      }
    } finally {
      Tallies.BLOCKED.release(Tallies.BLOCKED.getQueueLength());
    }
  }

  @Test
  void aParkedMessageIsListedAndRetriedThroughAnyNode() throws Exception {
    int owner = ownerOf("to", 0);
    int other = (owner + 1) % NODES;
    Tallies.rejectsGifts = true;
    call("POST", http(0, "/tallies/from/gifts/to"));
    await(() -> !json(admin(other, "/parked")).get("parked").isEmpty());
    assertThat(call("GET", admin(other, "/parked")).body())
        .contains("\"object\":\"tally/to\"", "message from tally/from", "no gifts today");
    await(() -> call("GET", admin(owner, "/metrics")).body().contains("holdfast_parked_events 1"));

    Tallies.rejectsGifts = false;
    assertThat(call("POST", admin(other, "/parked/tally/to/retry")).statusCode()).isEqualTo(200);

    await(() -> json(http(0, "/tallies/to")).asInt() == 5);
    await(() -> json(admin(owner, "/parked")).get("parked").isEmpty());
  }

  @Test
  void aNodeThatCannotStartSaysWhy() throws Exception {
    Files.writeString(folder.resolve("text.jar"), "not a jar");
    new JarOutputStream(Files.newOutputStream(folder.resolve("empty.jar")), new Manifest()).close();

    assertThatThrownBy(() -> NodeServer.start(config(0, "absent.jar")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("absent.jar does not exist");
    assertThatThrownBy(() -> NodeServer.start(config(0, "text.jar")))
        .hasMessageContaining("text.jar is not a whole jar");
    assertThatThrownBy(() -> NodeServer.start(config(0, "app")))
        .hasMessageContaining("cannot listen on 127.0.0.1:" + (basePort + 1));
    nodes.removeFirst().close();
    assertThatThrownBy(() -> NodeServer.start(config(0, "empty.jar")))
        .hasMessageContaining("must name exactly one class");
  }

  private NodeConfig config(int node, String application) {
    return new TestConfigs(folder, ensemble.connectString(), basePort).of(node, application);
  }

  private URI http(int node, String path) {
    return URI.create("http://127.0.0.1:" + (basePort + 3 * node) + path);
  }

  private URI admin(int node, String path) {
    return URI.create("http://127.0.0.1:" + (basePort + 3 * node + 1) + path);
  }

  private int ownerOf(String tally, int asked) {
    String owner = json(admin(asked, "/objects/tally/" + tally)).get("owner").asString();
    return Integer.parseInt(owner.substring(1));
  }

  private int underReplicated(int asked) {
    return json(admin(asked, "/cluster")).get("underReplicatedShards").asInt();
  }

  private JsonNode json(URI uri) {
    return JsonMapper.shared().readTree(call("GET", uri).body());
  }

  private HttpResponse<String> call(String method, URI uri) {
    return callLater(method, uri).join();
  }

  private CompletableFuture<HttpResponse<String>> callLater(String method, URI uri) {
    var request = HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.noBody());
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static void await(Callable<Boolean> condition) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(60))
        .pollInterval(Duration.ofMillis(20))
        .until(condition);
  }
}
