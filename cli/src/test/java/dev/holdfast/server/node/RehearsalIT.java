package dev.holdfast.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.holdfast.api.Application;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Rehearsal;
import dev.holdfast.api.Reply;
import dev.holdfast.cli.Commands;
import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.coordinator.Founding;
import dev.holdfast.coordinator.ensemble.TestEnsemble;
import dev.holdfast.faults.cluster.FreePorts;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.security.Security;
import dev.holdfast.replication.Invariant;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A node joins two that are serving, and rehearses writes and calls on an object of theirs. */
@Timeout(180)
class RehearsalIT {
  private static volatile boolean breakThrowAwayNodes;
  private static volatile boolean hangs;
  private static final AtomicInteger hanging = new AtomicInteger();
  private static final int NODES = 3;
  private static final Set<String> understudied = ConcurrentHashMap.newKeySet();

  /** The bells that were rung, and the paths that were called, by anybody. */
  private static final Set<String> reached = ConcurrentHashMap.newKeySet();

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Future<NodeServer>> nodes = new ArrayList<>();
  private final AtomicInteger realCalls = new AtomicInteger();
  private @TempDir Path folder;
  private TestEnsemble ensemble;
  private final Map<Integer, NodeServer> joined = new ConcurrentHashMap<>();
  private HttpServer service;
  private int basePort;
  private TestConfigs.Build build = TestConfigs.Build.PLAIN;

  /** Each ring of a bell is a write, and a call to each of two services. */
  public static final class Bells implements Application, Rehearsal {
    @Override
    public void define(Definition app) {
      String service = app.setting("service").orElseThrow();
      app.destination(
          Destination.at("old", URI.create("http://" + service)).withTimeout(Duration.ofHours(1)));
      app.destination(Destination.at("new", URI.create("h2c://" + service)));
      app.type("bell", Bell::new)
          .post("/bells/{bell}", (bell, request) -> bell.ring(request.path("bell")));
      app.authenticator(knock -> knock.header("User"));
      app.rehearsal(this);
    }

    @Override
    public void visit(Client client) {
      if (client.random().nextBoolean()) {
        hangIfAsked();
      }
      client.send("POST", "/bells/door", "");
      if (client.random().nextInt(10) == 0) {
        throw new IllegalStateException("a rehearsal may have bugs too");
      }
    }

    @Override
    public String answer(String destination, String path, String body) {
      understudied.add(destination);
      reached.add(path);
      return "0";
    }
  }

  static final class Bell {
    private final Counter rings;
    private final List<Calls<Long>> lines = new ArrayList<>();

    Bell(Context self) {
      rings = self.counter("rings");
      for (String name : List.of("old", "new")) {
        lines.add(self.calls(name, name, Long.class, Long.class, (_, _) -> {}));
      }
    }

    Reply ring(String name) {
      reached.add(name);
      hangIfAsked();
      Invariant.check(!breakThrowAwayNodes, "a bug that would halt a real node");
      long count = rings.next();
      lines.forEach(line -> line.post("/rang", count));
      return Reply.ok(count);
    }
  }

  private static void hangIfAsked() {
    if (hangs) {
      hanging.incrementAndGet();
      try {
        Thread.sleep(Duration.ofHours(1));
      } catch (InterruptedException stopped) {
        throw new IllegalStateException(stopped);
      } finally {
        hanging.decrementAndGet();
      }
    }
  }

  @BeforeEach
  void startTheWorld() throws Exception {
    hangs = false;
    understudied.clear();
    reached.clear();
    realCalls.set(0);
    Path services = Files.createDirectories(folder.resolve("app/META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), Bells.class.getName());
    ensemble = new TestEnsemble(folder.resolve("coordinator"), 1);
    ensemble.start(1);
    Founding.initialise(
        ensemble.connectString(), Security.OFF, ClusterSettings.ofNewCluster(6, NODES, NODES));
    basePort = FreePorts.run(3 * NODES + 1);
    service = HttpServer.create(new InetSocketAddress("127.0.0.1", basePort + 3 * NODES), 0);
    service.createContext(
        "/",
        call -> {
          realCalls.incrementAndGet();
          call.close();
        });
    service.start();
  }

  @AfterEach
  void stopTheWorld() throws Exception {
    for (Future<NodeServer> node : nodes) {
      threads.execute(node.get()::close);
    }
    threads.close();
    client.shutdownNow();
    service.stop(0);
    ensemble.close();
  }

  @Test
  void nothingOfARehearsalReachesTheClusterItsServicesOrItsMetrics() throws Exception {
    Path leftover = folder.resolve("data0/rehearsal/scratch-1");
    Files.writeString(Files.createDirectories(leftover).resolve("identity"), "of a killed run");
    start(0, Duration.ofSeconds(8));
    start(1, Duration.ZERO);
    start(2, Duration.ZERO);
    for (Future<NodeServer> node : nodes) {
      node.get();
    }

    assertThat(understudied).containsExactlyInAnyOrder("old", "new");
    assertThat(realCalls).hasValue(0);
    assertThat(folder.resolve("data0/rehearsal")).doesNotExist();
    assertThat(call("GET", basePort + 1, "/metrics"))
        .contains("holdfast_gate_wait_seconds_count 0", "holdfast_link_rejections_total 0");
    assertThat(call("POST", basePort, "/bells/door")).isEqualTo("1");
    Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> realCalls.get() > 0);
  }

  @Test
  void turnsAndVisitsThatHangEndWithTheRehearsal() throws Exception {
    hangs = true;
    start(0, Duration.ofSeconds(8));
    start(1, Duration.ZERO);
    start(2, Duration.ZERO);
    Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> !reached.isEmpty());

    nodes.getFirst().get();

    Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> hanging.get() == 0);
    hangs = false;
    assertThat(call("POST", basePort, "/bells/door")).isEqualTo("1");
  }

  @Test
  void aNodeWithABackupRehearsesUploadsIntoAFolderOfItsOwn() throws Exception {
    Path place = Files.createDirectory(folder.resolve("place"));
    build = ContinuousBackupIT.uploadingTo(place.toString());
    start(0, Duration.ofHours(1));
    start(1, Duration.ZERO);
    start(2, Duration.ZERO);
    try {
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() ->
              Files.exists(folder.resolve("data0/rehearsal/backup/log"))
                  && !Folders.list(place).isEmpty());
    } finally {
      joined.get(0).close();
    }

    assertThat(Folders.list(place)).hasSize(1);
  }

  @Test
  void aNodeThatIsStoppedWhileItRehearsesHandsItsShardsOver() throws Exception {
    start(0, Duration.ofHours(1));
    start(1, Duration.ZERO);
    start(2, Duration.ZERO);
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> !understudied.isEmpty() && count(0, "holdfast_owned_shards") == 2);

    joined.get(0).close();

    assertThat(nodes.getFirst()).succeedsWithin(Duration.ofMinutes(1));
    assertThat(count(1, "holdfast_shard_owner_doubted_total")).isZero();
    assertThat(count(1, "holdfast_shard_claimed_total") + count(2, "holdfast_shard_claimed_total"))
        .isGreaterThanOrEqualTo(6);
  }

  @Test
  void statusTellsNoRollingRestartToGoOnWhileANodeRehearses() throws Exception {
    start(0, Duration.ofHours(1));
    start(1, Duration.ZERO);
    start(2, Duration.ZERO);
    try {
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(
              () -> call("GET", basePort + 4, "/cluster").contains("\"underReplicatedShards\":0"));

      assertThat(Commands.commandLine().execute("status", "--admin=127.0.0.1:" + (basePort + 4)))
          .isIn(3, 4);
    } finally {
      joined.get(0).close();
    }
  }

  /** The service never answers, so the node uses up all its time-out. */
  @Test
  void andWaitsForTheAnswersToItsCalls() throws Exception {
    leaveACallUnanswered();

    assertThat(timeToStop(0)).isGreaterThan(Duration.ofSeconds(3));
  }

  /** Three seconds go on the handover, and three more on the answers. */
  @Test
  void evenIfSomeShardsCannotBeHandedOver() throws Exception {
    leaveACallUnanswered();
    nodes.get(1).get().close();
    nodes.get(2).get().close();

    assertThat(timeToStop(0)).isGreaterThan(Duration.ofSeconds(6));
  }

  private void leaveACallUnanswered() {
    service.createContext("/rang", _ -> {});
    start(0, Duration.ofHours(1));
    start(1, Duration.ZERO);
    start(2, Duration.ZERO);
    var bells = new AtomicInteger();
    Awaitility.await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> {
          call("POST", basePort + 3, "/bells/" + bells.incrementAndGet());
          return count(0, "holdfast_calls_in_flight") > 0;
        });
  }

  private Duration timeToStop(int node) {
    long start = System.nanoTime();
    joined.get(node).close();
    return Duration.ofNanos(System.nanoTime() - start);
  }

  @Test
  void aFailureInAThrowAwayNodeEndsTheRehearsalAndNotTheProcess() throws Exception {
    breakThrowAwayNodes = true;
    start(0, Duration.ofHours(1));
    start(1, Duration.ZERO);
    start(2, Duration.ZERO);

    assertThat(nodes.getFirst()).succeedsWithin(Duration.ofMinutes(1));
    breakThrowAwayNodes = false;
    assertThat(call("POST", basePort, "/bells/door")).isEqualTo("1");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anotherUserOfTheMachineReachesNoHandlerOfARehearsal() throws Exception {
    Set<Integer> earlier = listeningPorts();
    start(0, Duration.ofHours(1));
    start(1, Duration.ZERO);
    start(2, Duration.ZERO);
    var statusLines = new HashSet<String>();
    try {
      Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> understudied.size() == 2);
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> {
            for (int port : listeningPorts()) {
              if (!earlier.contains(port) && (port < basePort || port > basePort + 3 * NODES)) {
                statusLines.add(intrude(port));
              }
            }
            return statusLines.contains("HTTP/1.1 401") || reached.contains("intruder");
          });
    } finally {
      joined.get(0).close();
    }

    assertThat(reached).containsExactlyInAnyOrder("door", "/rang");
  }

  private static String intrude(int port) {
    try (var socket = new Socket("127.0.0.1", port)) {
      socket.setSoTimeout(5000);
      String request = "POST /bells/intruder HTTP/1.1\r\nContent-Length: 0\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
    } catch (IOException closed) {
      return "";
    }
  }

  /** Those of this process alone, so that the test disturbs no other program. */
  private static Set<Integer> listeningPorts() throws IOException {
    var own = new HashSet<String>();
    try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          own.add(Files.readSymbolicLink(descriptor).toString());
        } catch (IOException closedMeanwhile) {
          // Then it no longer listens.
        }
      }
    }
    var ports = new HashSet<Integer>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        String[] fields = line.strip().split(" +", -1);
        if (fields[3].equals("0A") && own.contains("socket:[" + fields[9] + "]")) {
          ports.add(Integer.parseInt(fields[1].substring(fields[1].indexOf(':') + 1), 16));
        }
      }
    }
    return ports;
  }

  private double count(int node, String metric) throws IOException, InterruptedException {
    return call("GET", basePort + 3 * node + 1, "/metrics")
        .lines()
        .filter(line -> line.startsWith(metric + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(metric.length())))
        .sum();
  }

  private void start(int node, Duration rehearsal) {
    var destinations = Map.of("service", "127.0.0.1:" + service.getAddress().getPort());
    var config =
        new TestConfigs(folder, ensemble.connectString(), basePort, build)
            .of(node, "app", destinations, rehearsal);
    nodes.add(threads.submit(() -> NodeServer.start(config, it -> joined.put(node, it))));
  }

  private String call(String method, int port, String path)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .header("User", "visitor")
            .method(method, HttpRequest.BodyPublishers.noBody());
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
  }
}
