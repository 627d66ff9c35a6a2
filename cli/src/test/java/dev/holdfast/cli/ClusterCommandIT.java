package dev.holdfast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.cli.operate.Http;
import dev.holdfast.faults.cluster.FreePorts;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.admin.Orders;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Manifest;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** {@code ./holdfast cluster}, as an operator or an outside tool uses it. */
@Timeout(300)
class ClusterCommandIT {
  private static final String HOLD = "{\"buyer\":\"me\",\"seats\":[14]}";

  @TempDir Path folder;
  private final List<ProcessHandle> started = new ArrayList<>();
  private final String basePort = "" + FreePorts.run(22);

  @AfterEach
  void killEverything() throws IOException {
    started.forEach(process -> process.descendants().forEach(ProcessHandle::destroyForcibly));
    started.forEach(ProcessHandle::destroyForcibly);
    started.forEach(process -> process.onExit().join());
    try (var cluster = new ClusterFolder(folder.resolve("cluster"))) {
      Folders.deleteTree(cluster.runFolderOf("n1").getParent());
    }
  }

  @Test
  void aDemoSellsASeatStopsOnASignalAndComesBackTheSame() throws Exception {
    Process launcher = launch("--base-port", basePort, "--coordinators", "3");
    ClusterFile cluster = awaitReady(launcher);
    String show = cluster.nodes().getLast().http() + "/shows/demo";
    eventually().untilAsserted(() -> assertThat(output()).contains("?show=demo", "curl"));
    assertThat(new Http(null).status("POST", show + "/holds", HOLD)).isEqualTo(201);
    // Version 2 is the provider's answer, be it an approval or not.
    eventually().until(() -> get(show).contains("\"version\":2"));
    String before = get(show);

    new ProcessBuilder("bash", "-c", "kill -INT " + launcher.pid()).start();
    launcher.waitFor();
    assertThat(pidsOf(cluster)).hasSize(6).allMatch(pid -> ProcessHandle.of(pid).isEmpty());

    Files.delete(clusterFile());
    Process second = launch();
    ClusterFile again = awaitReady(second);
    assertThat(again.nodes().getLast().command()).isEqualTo(cluster.nodes().getLast().command());
    assertThat(get(show)).isEqualTo(before);

    second.destroy();
    second.waitFor();
    for (ClusterFile.Coordinator member : again.coordinators()) {
      Folders.deleteTree(Path.of(member.data()));
    }
    Files.delete(clusterFile());
    awaitReady(launch());
    assertThat(output()).contains("Rebuilt cluster");
    assertThat(get(show)).as("after the coordinator's disks were lost").isEqualTo(before);
  }

  @Test
  void aDeadNodeStaysDeadUntilItsCommandIsRunFromAnywhere() throws Exception {
    Process launcher = launch("--base-port", basePort, "--payments", "off");
    ClusterFile.Node node = awaitReady(launcher).nodes().getFirst();
    assertThat(new Http(null).status("PUT", node.http() + "/shows/s", "{\"seats\":20}"))
        .isEqualTo(201);

    ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly();
    eventually().untilAsserted(() -> assertThat(output()).contains("n1 (pid " + node.pid()));
    Folders.deleteTree(Path.of(node.data()));
    var restart = new ProcessBuilder(node.command()).directory(new File("/"));
    restart.environment().clear();
    start(restart);

    eventually().until(() -> new Http(null).status("GET", node.http() + "/shows/s", "") == 200);
    assertThat(launch().waitFor()).as("a second launcher on the folder").isEqualTo(1);
    assertThat(clusterFile()).exists();
  }

  @Test
  void aClusterComesBackWithoutANodeThatWasDeclaredLost() throws Exception {
    Process launcher = launch("--base-port", basePort, "--nodes", "4", "--payments", "off");
    List<ClusterFile.Node> nodes = awaitReady(launcher).nodes();
    String show = nodes.getLast().http() + "/shows/s";
    assertThat(new Http(null).status("PUT", show, "{\"seats\":20}")).isEqualTo(201);
    ProcessHandle.of(nodes.getFirst().pid()).orElseThrow().destroy();
    String order = nodes.getLast().admin() + "/nodes/n1/lost";
    eventually().until(() -> new Http(null).status("PUT", order, Orders.SWITCHED_OFF) == 200);
    launcher.destroy();
    launcher.waitFor();
    Files.delete(clusterFile());

    ClusterFile again = awaitReady(launch("--payments", "off"));

    assertThat(again.nodes()).extracting(ClusterFile.Node::name).containsExactly("n2", "n3", "n4");
    eventually().until(() -> new Http(null).status("GET", show, "") == 200);
  }

  @Test
  void soDoesOneThatWasRestored() throws Exception {
    var backup = new BackupFolder(folder.resolve("backup"));
    backup.create();
    List<Manifest.Shard> empty = List.of(backup.write(0, 1, () -> null));
    backup.finish(
        new Manifest(
            Manifest.FORMAT,
            "0123456789abcdef",
            "old",
            "",
            "",
            Schemas.Encoded.of(SchemaHistory.EMPTY).base64(),
            empty));
    Process launcher =
        launch("--base-port", basePort, "--nodes", "4", "--payments", "off", "--restore", "backup");
    List<ClusterFile.Node> nodes = awaitReady(launcher).nodes();
    ProcessHandle.of(nodes.getFirst().pid()).orElseThrow().destroy();
    String order = nodes.getLast().admin() + "/nodes/n1/lost";
    eventually().until(() -> new Http(null).status("PUT", order, Orders.SWITCHED_OFF) == 200);
    launcher.destroy();
    launcher.waitFor();
    Files.delete(clusterFile());

    ClusterFile again = awaitReady(launch("--payments", "off"));

    assertThat(again.nodes()).extracting(ClusterFile.Node::name).containsExactly("n2", "n3", "n4");
  }

  @Test
  void aNodeThatCannotStartEndsTheLaunchWithItsReason() throws Exception {
    Path notAnApplication = Files.writeString(folder.resolve("app.jar"), "not a jar");

    Process launcher = launch("--base-port", basePort, "--app", notAnApplication.toString());

    assertThat(launcher.waitFor()).isEqualTo(1);
    assertThat(output()).contains("has exited", "holdfast node: ", "app.jar");
    assertThat(clusterFile()).doesNotExist();
    assertThat(FreePorts.isFree(Integer.parseInt(basePort) + 9)).as("coordinator stopped").isTrue();
  }

  private Process launch(String... flags) throws IOException {
    String script = Path.of(System.getProperty("holdfast.root"), "holdfast").toString();
    var command = new ArrayList<>(List.of(script, "cluster", "--dir", "cluster", "--heap", "512m"));
    command.add("--node-option=--rehearsal=0s");
    command.addAll(List.of(flags));
    return start(new ProcessBuilder(command).directory(folder.toFile()));
  }

  private Process start(ProcessBuilder builder) throws IOException {
    var output = ProcessBuilder.Redirect.appendTo(folder.resolve("output").toFile());
    Process process = builder.redirectErrorStream(true).redirectOutput(output).start();
    started.add(process.toHandle());
    return process;
  }

  private ClusterFile awaitReady(Process launcher) throws IOException {
    eventually().until(() -> Files.exists(clusterFile()) || !launcher.isAlive());
    assertThat(launcher.isAlive()).as(output()).isTrue();
    return new JsonMapper().readValue(clusterFile(), ClusterFile.class);
  }

  private static List<Long> pidsOf(ClusterFile cluster) {
    return Stream.concat(
            cluster.nodes().stream().map(ClusterFile.Node::pid),
            cluster.coordinators().stream().map(ClusterFile.Coordinator::pid))
        .toList();
  }

  private Path clusterFile() {
    return folder.resolve("cluster/cluster.json");
  }

  private String output() throws IOException {
    return Files.readString(folder.resolve("output"));
  }

  private static String get(String url) throws IOException, InterruptedException {
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client
          .send(HttpRequest.newBuilder(URI.create(url)).build(), BodyHandlers.ofString())
          .body();
    }
  }

  private static ConditionFactory eventually() {
    return await().atMost(Duration.ofMinutes(2));
  }
}
