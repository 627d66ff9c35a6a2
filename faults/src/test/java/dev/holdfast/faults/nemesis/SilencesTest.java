package dev.holdfast.faults.nemesis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.history.Event.Silence;
import dev.holdfast.faults.history.History;
import dev.holdfast.faults.history.Recorder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A node here is a shell that ignores SIGTERM and ends when told, and the test is its admin port.
 */
class SilencesTest {
  private static final String NODE =
      """
      {"name": "%1$s", "data": "%2$s/%1$s", "run": "%2$s/run",
       "http": "http://127.0.0.1:%3$d", "admin": "http://127.0.0.1:%3$d",
       "command": ["/bin/sh", "-c",
         "trap '' TERM; echo up; until [ -e '%2$s/end' ]; do /bin/sleep 0.1; done"]}
      """;

  @TempDir Path scratch;
  private HttpServer admin;
  private Cluster cluster;
  private Node node;

  @BeforeEach
  void start() throws IOException {
    admin = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    admin.start();
    int port = admin.getAddress().getPort();
    Files.writeString(
        scratch.resolve("description"),
        "{\"coordinator\": \"\", \"coordinators\": [], \"nodes\": [%s, %s]}"
            .formatted(NODE.formatted("n1", scratch, port), NODE.formatted("n2", scratch, port)));
    Path launcher = scratch.resolve("holdfast");
    Files.writeString(launcher, "#!/bin/sh\nmv \"$3/../description\" \"$3/cluster.json\"\n");
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    cluster = Cluster.start(scratch, scratch.resolve("cluster"), 0, List.of());
    node = cluster.nodes().getFirst();
    Files.createDirectory(node.data());
    node.start();
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.readString(node.log()).contains("up"));
  }

  @AfterEach
  void stop() {
    cluster.close();
    admin.stop(0);
  }

  @Test
  void aNodeThatIsAskedToStopIsSilentFromItsLastAnswerAndNotFromItsSignalOrItsExit() {
    var firstAsked = new AtomicLong(Long.MAX_VALUE);
    var firstIgnored = new AtomicLong(Long.MAX_VALUE);
    admin.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (node.silencedAt() < firstAsked.accumulateAndGet(Time.now(), Math::min)) {
              exchange.sendResponseHeaders(503, -1);
            } else {
              firstIgnored.accumulateAndGet(Time.now(), Math::min);
              Files.writeString(scratch.resolve("end"), "");
            }
          }
        });

    assertThat(node.terminate()).isTrue();

    assertThat(node.silencedAt()).isBetween(firstAsked.get(), firstIgnored.get());
  }

  @Test
  void aNodeIsSilentWhileItsDiskIsCopied() {
    var history = new History(scratch.resolve("history"));
    long before = Time.now();
    try (var recorder = new Recorder(history)) {
      var scene = new Scene(cluster, null, null, null, recorder);
      new Arsenal(scene, new Ward(cluster, null, recorder), new Random(1)).backUp(node);
    }

    assertThat(cluster.folder().resolve("n1-backup")).isDirectory();
    assertThat(node.silencedAt()).isGreaterThanOrEqualTo(before);
    assertThat(history.faults())
        .singleElement()
        .usingRecursiveComparison()
        .ignoringFields("end")
        .isEqualTo(new Silence(node.silencedAt(), 0, "n1", "n2", 2));
  }
}
