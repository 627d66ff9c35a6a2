package dev.holdfast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.cli.operate.Http;
import dev.holdfast.faults.cluster.PortBlock;
import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import tools.jackson.databind.json.JsonMapper;

/** Larkfield's processes and buyers. Every process that it starts gets the same environment. */
final class Shop implements AutoCloseable {
  private static final String SCRIPT =
      Path.of(System.getProperty("holdfast.root"), "holdfast").toString();

  /** By seat: when its hold was confirmed. */
  final NavigableMap<Integer, Instant> confirmed = new ConcurrentSkipListMap<>();

  private final Path folder;
  private final Map<String, String> environment;
  private final PortBlock ports = PortBlock.reserve();
  private final List<ProcessHandle> started = new ArrayList<>();
  private final Map<String, ProcessHandle> nodes = new HashMap<>();
  private final ExecutorService buyers = Executors.newCachedThreadPool();
  private final AtomicInteger seats = new AtomicInteger();
  private final Http http = new Http(null);
  private final ClusterFile cluster;

  Shop(Path folder, Map<String, String> environment, String... flags) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.environment = environment;
    var command =
        new ArrayList<>(
            List.of("cluster", "--dir", "cluster", "--heap", "512m", "--payments", "off"));
    command.addAll(List.of("--base-port", "" + ports.base(), "--node-option=--rehearsal=0s"));
    command.addAll(List.of(flags));
    Process launcher = holdfast("launcher", command.toArray(String[]::new));
    Path file = folder.resolve("cluster/cluster.json");
    try {
      eventually().until(() -> Files.exists(file) || !launcher.isAlive());
      assertThat(launcher.isAlive()).as(outputOf("launcher")).isTrue();
    } catch (AssertionError | RuntimeException failure) {
      close();
      throw failure;
    }
    cluster = new JsonMapper().readValue(file, ClusterFile.class);
    cluster.nodes().forEach(it -> nodes.put(it.name(), ProcessHandle.of(it.pid()).orElseThrow()));
  }

  static ConditionFactory eventually() {
    return await().atMost(Duration.ofMinutes(2));
  }

  List<ClusterFile.Node> nodes() {
    return cluster.nodes();
  }

  String admin() {
    return "--admin=" + URI.create(nodes().getFirst().admin()).getAuthority();
  }

  /** Has buyers hold one seat after another, in four shows, until {@link #stopSelling}. */
  void sell() throws IOException, InterruptedException {
    for (int show = 0; show < 4; show++) {
      assertThat(
              http.status(
                  "PUT", nodes().getFirst().http() + "/shows/s" + show, "{\"seats\":100000}"))
          .isEqualTo(201);
    }
    nodes().forEach(node -> buyers.execute(() -> buyAt(node)));
  }

  void awaitHolds(int more) {
    int wanted = confirmed.size() + more;
    eventually().until(() -> confirmed.size() >= wanted);
  }

  void stopSelling() {
    buyers.shutdownNow();
    buyers.close();
  }

  void kill(ClusterFile.Node node) {
    nodes.get(node.name()).destroyForcibly();
  }

  void restart(ClusterFile.Node node) throws IOException {
    nodes.get(node.name()).onExit().join();
    nodes.put(node.name(), start(node.name(), node.command()).toHandle());
    eventually().until(() -> http.status("GET", node.admin() + "/health/ready", "") == 200);
  }

  /** Starts a command, whose stdout and stderr are kept under a name. */
  Process holdfast(String name, String... arguments) throws IOException {
    return start(name, Stream.concat(Stream.of(SCRIPT), Stream.of(arguments)).toList());
  }

  /** Runs a command that must succeed, and returns the lines of its stdout. */
  List<String> linesOf(String... arguments) throws IOException, InterruptedException {
    String name = UUID.randomUUID().toString();
    int exit = holdfast(name, arguments).waitFor();
    assertThat(exit).as(outputOf(name)).isZero();
    return Files.readAllLines(folder.resolve(name + ".out"));
  }

  String outputOf(String name) throws IOException {
    return Files.readString(folder.resolve(name + ".out"))
        + Files.readString(folder.resolve(name + ".err"));
  }

  @Override
  public void close() throws IOException {
    stopSelling();
    started.forEach(process -> process.descendants().forEach(ProcessHandle::destroyForcibly));
    started.forEach(ProcessHandle::destroyForcibly);
    started.forEach(process -> process.onExit().join());
    ports.close();
    try (var local = new ClusterFolder(folder.resolve("cluster"))) {
      Folders.deleteTree(local.runFolderOf("n1").getParent());
    }
  }

  private Process start(String name, List<String> command) throws IOException {
    var builder = new ProcessBuilder(command).directory(folder.toFile());
    builder.environment().putAll(environment);
    builder.redirectOutput(Redirect.appendTo(folder.resolve(name + ".out").toFile()));
    Process process =
        builder.redirectError(Redirect.appendTo(folder.resolve(name + ".err").toFile())).start();
    started.add(process.toHandle());
    return process;
  }

  private void buyAt(ClusterFile.Node node) {
    try {
      while (true) {
        int seat = seats.getAndIncrement();
        String hold = "{\"buyer\":\"b%d\",\"seats\":[%d]}".formatted(seat % 10, seat);
        if (http.status("POST", node.http() + "/shows/s" + seat % 4 + "/holds", hold) == 201) {
          confirmed.put(seat, Instant.now());
        }
        Thread.sleep(10);
      }
    } catch (InterruptedException _) {
      // The sale is over.
    }
  }
}
