package dev.holdfast.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Exports;
import dev.holdfast.server.backup.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against the admin port of a cluster of one node, whose address another cluster may take. */
class BackupCommandTest {
  @TempDir Path folder;
  private final Semaphore reads = new Semaphore(0);
  private HttpServer port;
  private volatile String cluster = "first";
  private volatile String replacedAfter = "never";
  private volatile boolean pinned;
  private final List<byte[]> chunks = new CopyOnWriteArrayList<>();
  private final AtomicInteger chunksRead = new AtomicInteger();
  private volatile int failingChunk = -1;
  private volatile int nodesFormat = Manifest.FORMAT;

  @BeforeEach
  void listen() throws IOException {
    port = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    port.createContext("/", this::answer);
    port.start();
  }

  @AfterEach
  void stop() {
    port.stop(0);
  }

  @Test
  void aClusterThatStaysIsCopied() throws Exception {
    assertThat(run()).isZero();
    assertThat(folder.resolve("backup/backup.json")).content().contains("first");
  }

  @Test
  void aNodeOfTheLastReleaseIsCopiedInItsOwnFormat() throws Exception {
    nodesFormat = Manifest.FORMAT - 1;

    assertThat(run()).isZero();
    assertThat(new BackupFolder(folder.resolve("backup")).manifest().format())
        .isEqualTo(nodesFormat);
  }

  @Test
  void aNodeWithRowsOfALaterReleaseIsNotCopied() {
    nodesFormat = Manifest.FORMAT + 1;

    assertThatIOException().isThrownBy(this::run).withMessageContaining("400");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/cluster", "/schemas"})
  void aClusterThatTakesTheAddressesBeforeOrAfterThePinIsNotCopied(String step) {
    replacedAfter = step;

    assertThatIOException()
        .isThrownBy(this::run)
        .withMessageContaining("Cluster second answers at the addresses of cluster first");
    assertThat(folder.resolve("backup/backup.json")).doesNotExist();
  }

  @Test
  @Timeout(30)
  void aNodeKeepsHearingFromAReaderThatIsStalled() throws Exception {
    var admin = new AdminPort();
    admin.addresses = List.of(port.getAddress());
    var moment = new PinnedCluster(admin, admin.nodesUp(), 1 << 20);
    moment.pin();

    moment.readAll(
        new Progress(new Report(), 1),
        (_, _, source) -> {
          reads.acquire();
          assertThat(source.next()).isEmpty();
        });
  }

  @Test
  void anExportStartsOverWhenANodeFailsAndWritesEachLineOnce() throws Exception {
    var backup = new BackupFolder(Path.of("src/test/backups/format-6"));
    for (Manifest.Shard shard : backup.manifest().shards()) {
      backup.read(backup.verify(shard), chunks::add);
    }
    String whole = export();
    failingChunk = chunks.size() - 1;

    assertThat(export()).isNotEmpty().isEqualTo(whole);
    assertThat(failingChunk).as("the node did fail").isNegative();
  }

  private String export() throws Exception {
    var command = new ExportCommand();
    command.type = "box";
    command.rate = 1000;
    command.pause = Duration.ZERO;
    command.admin = new AdminPort();
    command.admin.addresses = List.of(port.getAddress());
    var lines = new ByteArrayOutputStream();
    PrintStream stdout = System.out;
    System.setOut(new PrintStream(lines, true, UTF_8));
    try {
      assertThat(command.call()).isZero();
    } finally {
      System.setOut(stdout);
    }
    return lines.toString(UTF_8);
  }

  private int run() throws Exception {
    var command = new BackupCommand();
    command.dir = folder.resolve("backup");
    command.pause = Duration.ZERO;
    command.report = new Report();
    command.admin = new AdminPort();
    command.admin.addresses = List.of(port.getAddress());
    return command.call();
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      if (exchange.getRequestMethod().equals("PUT")
          && Json.read(exchange.getRequestBody().readAllBytes(), Integer.class) != nodesFormat) {
        exchange.sendResponseHeaders(400, -1);
        return;
      }
      if (path.endsWith("/pin")) {
        chunksRead.set(0);
      } else if (path.contains("/shards/") && chunksRead.get() == failingChunk) {
        failingChunk = -1;
        pinned = false;
      }
      boolean unknown = path.contains("/shards/") && !pinned;
      byte[] body = bodyOf(path);
      pinned |= path.endsWith("/pin");
      if (path.equals(replacedAfter) && cluster.equals("first")) {
        cluster = "second";
        pinned = false;
      }
      exchange.sendResponseHeaders(unknown ? 404 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private byte[] bodyOf(String path) {
    if (path.contains("/shards/")) {
      reads.release();
      int next = chunksRead.getAndIncrement();
      return next < chunks.size()
          ? new Exports.Part(chunks.get(next), Layout.STATE.bytes()).encode()
          : new Exports.Part(new byte[0], null).encode();
    }
    var node = new ClusterHealth.Node("n1", true, true, "default", "m", "active", 1, 1, 0);
    return switch (path) {
      case "/schemas" -> Json.write(Schemas.Encoded.of(SchemaHistory.EMPTY));
      case "/format" -> Json.write(nodesFormat);
      case "/nodes" ->
          Json.write(
              new Roll(
                  cluster,
                  1,
                  List.of(
                      new Roll.Entry(
                          "n1", port.getAddress().getHostString(), port.getAddress().getPort()))));
      case "/cluster" ->
          Json.write(
              new ClusterHealth(List.of(node), true, 1, 0, 0, List.of(), List.of(), List.of()));
      default -> "{\"epochs\":{\"0\":1}}".getBytes(UTF_8);
    };
  }
}
