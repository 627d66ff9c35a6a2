package dev.holdfast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.faults.cluster.PortBlock;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ConditionFactory;

/** The processes of {@code ./holdfast cluster --app}. */
final class LocalCluster implements AutoCloseable {
  static final Path ROOT = Path.of(System.getProperty("holdfast.root"));

  record Node(String name, long pid, String http, String admin, List<String> command) {}

  record Description(List<Node> nodes) {}

  final List<Node> nodes;
  private final PortBlock ports = PortBlock.reserve();
  private final Path folder;
  private final Process launcher;
  private final Map<Node, ProcessHandle> processes = new HashMap<>();

  LocalCluster(Path folder, Path jar) throws IOException {
    this.folder = folder;
    var command = new ArrayList<>(List.of(ROOT + "/holdfast", "cluster", "--app", jar.toString()));
    command.addAll(List.of("--dir", folder.toString(), "--base-port", "" + ports.base()));
    command.addAll(List.of("--heap", "512m"));
    launcher = start(command);
    Path file = folder.resolve("cluster.json");
    eventually().until(() -> Files.exists(file) || !launcher.isAlive());
    assertThat(launcher.isAlive()).as(Files.readString(folder.resolveSibling("output"))).isTrue();
    nodes = Holdfast.JSON.readValue(file, Description.class).nodes();
    nodes.forEach(node -> processes.put(node, ProcessHandle.of(node.pid()).orElseThrow()));
    awaitFullStrength();
  }

  static ConditionFactory eventually() {
    return await().atMost(Duration.ofMinutes(2)).ignoreExceptionsInstanceOf(IOException.class);
  }

  double total(String metric) throws IOException {
    double sum = 0;
    for (Node node : nodes) {
      String line =
          read(node, "/metrics")
              .lines()
              .filter(it -> it.startsWith(metric + " "))
              .findFirst()
              .orElseThrow();
      sum += Double.parseDouble(line.substring(metric.length()));
    }
    return sum;
  }

  /** Stops a node with SIGTERM, or else SIGKILL, and starts it again. */
  void restart(Node node, boolean gently) throws IOException {
    ProcessHandle process = processes.get(node);
    var _ = gently ? process.destroy() : process.destroyForcibly();
    eventually().until(() -> !process.isAlive());
    processes.put(node, start(node.command()).toHandle());
    eventually().until(() -> read(node, "/health/ready").contains("true"));
    awaitFullStrength();
  }

  @Override
  public void close() {
    processes.values().forEach(ProcessHandle::destroyForcibly);
    launcher.destroy();
    launcher.onExit().join();
    ports.close();
  }

  private void awaitFullStrength() {
    eventually()
        .until(() -> read(nodes.getFirst(), "/cluster").contains("\"underReplicatedShards\":0"));
  }

  private Process start(List<String> command) throws IOException {
    var output = ProcessBuilder.Redirect.appendTo(folder.resolveSibling("output").toFile());
    return new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output).start();
  }

  private static String read(Node node, String path) throws IOException {
    try (var in = URI.create(node.admin() + path).toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
