package dev.holdfast.server.node;

import static dev.holdfast.server.node.TestCluster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.coordinator.Founding;
import dev.holdfast.coordinator.ensemble.TestEnsemble;
import dev.holdfast.faults.cluster.FreePorts;
import dev.holdfast.host.security.Security;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole nodes, whose relay keeps a watcher while the view changes behind the feed's back. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StaleViewsIT {
  private static final int VOTERS = 3;
  private static final int RELAY = VOTERS;

  private static final HttpClient client = HttpClient.newHttpClient();
  private static @TempDir Path folder;
  private static TestEnsemble ensemble;
  private static TestConfigs configs;
  private static final List<NodeServer> voters = Arrays.asList(new NodeServer[VOTERS]);
  private static NodeServer relay;

  /** The cluster has one shard, so the node that joins later is only a relay. */
  @BeforeAll
  static void startCluster() throws Exception {
    Path services = Files.createDirectories(folder.resolve("app/META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), Signs.class.getName());
    ensemble = new TestEnsemble(folder.resolve("coordinator"), 1);
    ensemble.start(1);
    Founding.initialise(
        ensemble.connectString(), Security.OFF, ClusterSettings.ofNewCluster(1, VOTERS, VOTERS));
    configs = new TestConfigs(folder, ensemble.connectString(), FreePorts.run(3 * (VOTERS + 1)));
    startVoters("old:");
    relay = start(RELAY, "old:");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    relay.close();
    stopVoters();
    client.shutdownNow();
    ensemble.close();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aRelayFollowsItsOwnerThroughAnUpgradeARollbackAndTheRemovalOfTheFeed() throws Exception {
    post("a/add/x");
    Browser stayer = watch("a");
    assertThat(stayer.first()).contains("old:x");

    for (String heading : List.of("new:", "old:")) {
      restartVoters(heading);
      assertThat(watch("a").first()).contains(heading + "x");
      await(() -> stayer.messages.getLast().contains(heading + "x"));
    }

    restartVoters("");
    await(() -> stayer.closed);
    assertNothingToWatch("a");
  }

  @Test
  void aChangeThatWasNotPublishedStillReachesEverybody() {
    post("b/add/x");
    Browser stayer = watch("b");
    stayer.first();

    post("b/set/y");

    assertThat(watch("b").first()).isEqualTo("{\"version\":1,\"view\":\"old:y\"}");
    await(() -> stayer.messages.getLast().contains("old:y"));
  }

  @Test
  void aViewIsWithdrawnWithAPublishWithoutOneOrByDeletion() {
    for (String withdrawal : List.of("add/closed", "set/closed", "delete")) {
      post("c/set/open");
      Browser stayer = watch("c");
      assertThat(stayer.first()).contains("old:open");

      post("c/" + withdrawal);

      assertNothingToWatch("c");
      await(() -> stayer.closed);
    }
  }

  @Test
  void aReaderThatSpinsLeavesItsCrowdToTurnsAndOtherViewsAlone() throws Exception {
    post("d/add/x");
    post("e/add/y");
    await(() -> readInCrowd("d").contains("by a view old:x"));

    assertThat(readInCrowd("d?spin=6")).contains("by a turn x").doesNotContain("by a view");

    assertThat(readInCrowd("d")).contains("by a turn x").doesNotContain("by a view");
    await(() -> readInCrowd("e").contains("by a view old:y"));
  }

  /** Returns the answers to many pipelined reads, which must all succeed. */
  private static String readInCrowd(String path) throws IOException {
    URI uri = uri("http", path);
    String head = "GET /signs/" + path + " HTTP/1.1\r\nHost: " + uri.getAuthority() + "\r\n";
    try (var socket = new Socket(uri.getHost(), uri.getPort())) {
      String all = (head + "\r\n").repeat(99) + head + "Connection: close\r\n\r\n";
      socket.getOutputStream().write(all.getBytes(US_ASCII));
      String answers = new String(socket.getInputStream().readAllBytes(), US_ASCII);
      assertThat(answers.split("HTTP/1.1 200", -1)).hasSize(101);
      return answers;
    }
  }

  private static NodeServer start(int node, String heading) throws Exception {
    return NodeServer.start(configs.of(node, "app", Map.of("heading", heading), Duration.ZERO));
  }

  private static void startVoters(String heading) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, VOTERS)
          .forEach(node -> threads.submit(() -> voters.set(node, start(node, heading))));
    }
    assertThat(voters).doesNotContainNull();
  }

  private static void stopVoters() {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      voters.forEach(voter -> threads.execute(voter::close));
    }
  }

  /** A rolling restart, so that the relay is never cut off. */
  private static void restartVoters(String heading) throws Exception {
    for (int node = 0; node < VOTERS; node++) {
      voters.get(node).close();
      voters.set(node, start(node, heading));
      post("other/set/back");
    }
  }

  private static void post(String path) {
    var request =
        HttpRequest.newBuilder(uri("http", path)).POST(HttpRequest.BodyPublishers.noBody());
    await(() ->
        client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode() == 204);
  }

  private static Browser watch(String id) {
    var browser = new Browser();
    client.newWebSocketBuilder().buildAsync(uri("ws", id + "/watch"), browser).join();
    return browser;
  }

  private static void assertNothingToWatch(String id) {
    assertThatThrownBy(() -> watch(id))
        .cause()
        .isInstanceOfSatisfying(
            WebSocketHandshakeException.class,
            refusal -> assertThat(refusal.getResponse().statusCode()).isEqualTo(404));
  }

  private static URI uri(String scheme, String path) {
    return URI.create(
        scheme + "://127.0.0.1:" + (configs.basePort() + 3 * RELAY) + "/signs/" + path);
  }

  private static final class Browser implements WebSocket.Listener {
    final List<String> messages = new CopyOnWriteArrayList<>();
    volatile boolean closed;

    String first() {
      await(() -> !messages.isEmpty());
      return messages.getFirst();
    }

    @Override
    public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
      messages.add(text.toString());
      socket.request(1);
      return null;
    }

    @Override
    public CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
      closed = true;
      return null;
    }
  }
}
