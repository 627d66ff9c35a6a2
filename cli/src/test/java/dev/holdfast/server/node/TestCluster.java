package dev.holdfast.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Application;
import dev.holdfast.cli.Commands;
import dev.holdfast.coordinator.Relay;
import dev.holdfast.coordinator.ensemble.TestEnsemble;
import dev.holdfast.faults.cluster.FreePorts;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.replication.wire.Encoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooKeeper;
import org.awaitility.Awaitility;

/** Three whole nodes and a coordinator in this process, seen through their ports. */
final class TestCluster implements AutoCloseable {
  static final int NODES = 3;

  final List<NodeServer> nodes = new ArrayList<>();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService starters = Executors.newVirtualThreadPerTaskExecutor();
  private final TestEnsemble ensemble;
  private final int firstNode;
  private final int basePort;
  private final Path services;
  private final TestConfigs configs;

  /** Makes the cluster with {@code holdfast init} and these further flags. */
  TestCluster(Path folder, Class<? extends Application> application, String... flags)
      throws Exception {
    this(folder, application, TestConfigs.Build.PLAIN, flags);
  }

  TestCluster(
      Path folder,
      Class<? extends Application> application,
      TestConfigs.Build build,
      String... flags)
      throws Exception {
    this(folder, application.getName(), build, 0, cluster -> cluster.init(flags));
  }

  /** The same, for an application whose classes the caller has put in {@code folder/app}. */
  TestCluster(Path folder, String application, String... flags) throws Exception {
    this(folder, application, TestConfigs.Build.PLAIN, 0, cluster -> cluster.init(flags));
  }

  private TestCluster(
      Path folder,
      String application,
      TestConfigs.Build build,
      int firstNode,
      Consumer<TestCluster> beforeNodes)
      throws Exception {
    this.firstNode = firstNode;
    services = Files.createDirectories(folder.resolve("app/META-INF/services"));
    install(application);
    ensemble = new TestEnsemble(folder.resolve("coordinator"), 1);
    ensemble.start(1);
    beforeNodes.accept(this);
    basePort = FreePorts.run(3 * NODES);
    configs = new TestConfigs(folder, ensemble.connectString(), basePort - 3 * firstNode, build);
    try {
      awaitStarts(startNodes());
    } catch (ExecutionException refusal) {
      close();
      throw refusal;
    }
  }

  /** Starts on the data folders that {@code holdfast cluster} has left in {@code folder}. */
  static TestCluster reopen(
      Path folder, Class<? extends Application> application, TestConfigs.Build build)
      throws Exception {
    Path members = Files.createDirectory(folder.resolve("coordinator"));
    Files.move(folder.resolve("c1"), members.resolve("data-1"));
    for (int node = 1; node <= NODES; node++) {
      Files.move(folder.resolve("n" + node), folder.resolve("data" + node));
    }
    return new TestCluster(folder, application.getName(), build, 1, _ -> {});
  }

  /** Runs {@code holdfast init} with these further flags. */
  void init(String... flags) {
    var init =
        new ArrayList<>(List.of("init", "--nodes=" + NODES, "--coordinator=" + coordinator()));
    init.addAll(List.of(flags));
    assertThat(Commands.commandLine().execute(init.toArray(String[]::new))).isZero();
  }

  /** Begins to start every node. Each is added to {@link #nodes} by {@link #awaitStarts}. */
  List<Future<NodeServer>> startNodes() {
    return IntStream.range(0, NODES)
        .mapToObj(
            node -> starters.submit(() -> NodeServer.start(configs.of(firstNode + node, "app"))))
        .toList();
  }

  void awaitStarts(List<Future<NodeServer>> starts) throws Exception {
    for (Future<NodeServer> start : starts) {
      nodes.add(start.get());
    }
  }

  void stopNodes() {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> threads.execute(node::close));
    }
    nodes.clear();
  }

  /** Deletes all that the coordinator holds. */
  void loseCoordinator() throws Exception {
    var zooKeeper = new ZooKeeper(coordinator(), 30_000, _ -> {});
    try {
      ZKUtil.deleteRecursive(zooKeeper, "/holdfast");
    } finally {
      zooKeeper.close();
    }
  }

  /** Starts over with empty disks, as a cluster that has not switched on any later format. */
  void beginAnew(int format) throws Exception {
    stopNodes();
    loseCoordinator();
    init();
    var zooKeeper = new ZooKeeper(coordinator(), 30_000, _ -> {});
    try {
      for (String path : ZKUtil.listSubTreeBFS(zooKeeper, "/holdfast")) {
        if (path.endsWith("/format")) {
          zooKeeper.setData(path, new Encoder().tag(1).number(format).toBytes(), -1);
        }
      }
    } finally {
      zooKeeper.close();
    }
    for (int node = 0; node < NODES; node++) {
      Folders.deleteTree(configs.folder().resolve("data" + (firstNode + node)));
    }
    awaitStarts(startNodes());
  }

  /** Stops the last node, and starts it on another jar. */
  void restartLast(Class<? extends Application> application) throws Exception {
    install(application);
    restartLast();
  }

  void restartLast() throws Exception {
    restartLast(Map.of());
  }

  /** Has the last node reach the coordinator through a relay, which the caller must close. */
  Relay restartLastBehindRelay() throws Exception {
    var relay = new Relay(ensemble.clientPort(1));
    var behind =
        new TestConfigs(
            configs.folder(), relay.connectString(), configs.basePort(), configs.build());
    nodes.getLast().close();
    nodes.set(NODES - 1, NodeServer.start(behind.of(firstNode + NODES - 1, "app")));
    return relay;
  }

  /** Stops the last node, and starts it with these settings. */
  void restartLast(Map<String, String> settings) throws Exception {
    nodes.getLast().close();
    NodeConfig config = configs.of(firstNode + NODES - 1, "app", settings, Duration.ZERO);
    nodes.set(NODES - 1, NodeServer.start(config));
  }

  String coordinator() {
    return ensemble.connectString();
  }

  /** Runs an operator's command against the first node, and returns its complaint, if any. */
  String command(String... arguments) {
    var all = new ArrayList<>(List.of(arguments));
    all.add("--admin=127.0.0.1:" + (basePort + 1));
    var complaint = new StringWriter();
    int exit =
        Commands.commandLine()
            .setErr(new PrintWriter(complaint, true))
            .execute(all.toArray(String[]::new));
    return exit == 0 ? "" : exit + " " + complaint;
  }

  /** Runs an operator's command that must succeed, and returns what it printed. */
  String output(String... arguments) {
    return output(0, arguments);
  }

  String output(int exit, String... arguments) {
    PrintStream usual = System.out;
    var printed = new ByteArrayOutputStream();
    System.setOut(new PrintStream(printed, true, UTF_8));
    try {
      assertThat(command(arguments)).isEqualTo(exit == 0 ? "" : exit + " ");
    } finally {
      System.setOut(usual);
    }
    return printed.toString(UTF_8);
  }

  HttpResponse<String> call(String method, String path, String... headers) {
    return send(basePort, method, path, "", headers);
  }

  HttpResponse<String> callWith(
      String json, String method, String path, String header, String value) {
    return send(basePort, method, path, json, "Content-Type", "application/json", header, value);
  }

  HttpResponse<String> callLast(String method, String path) {
    return send(basePort + 3 * (NODES - 1), method, path, "");
  }

  /** Watches a JSON feed through the last node, and adds each message to a list. */
  WebSocket watch(String path, List<String> messages) {
    var listener =
        new WebSocket.Listener() {
          @Override
          public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
            messages.add(text.toString());
            return WebSocket.Listener.super.onText(socket, text, last);
          }
        };
    return open(path, listener);
  }

  WebSocket open(String path, WebSocket.Listener listener) {
    var address = URI.create("ws://127.0.0.1:" + (basePort + 3 * (NODES - 1)) + path);
    return client.newWebSocketBuilder().buildAsync(address, listener).join();
  }

  HttpResponse<String> admin(int node, String method, String path, String body) {
    return send(basePort + 3 * node + 1, method, path, body);
  }

  HttpResponse<String> admin(int node, String method, String path, byte[] body) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (basePort + 3 * node + 1) + path))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  static void await(Callable<Boolean> condition) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(60))
        .pollInterval(Duration.ofMillis(20))
        .until(condition);
  }

  @Override
  public void close() throws Exception {
    stopNodes();
    starters.shutdownNow();
    client.shutdownNow();
    ensemble.close();
  }

  /** Makes this the jar of any node that starts from now on. */
  void install(Class<? extends Application> application) throws IOException {
    install(application.getName());
  }

  private void install(String application) throws IOException {
    Files.writeString(services.resolve(Application.class.getName()), application);
  }

  private HttpResponse<String> send(
      int port, String method, String path, String body, String... headers) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    for (int i = 0; i < headers.length; i += 2) {
      request.header(headers[i], headers[i + 1]);
    }
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }
}
