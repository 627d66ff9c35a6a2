package dev.holdfast.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.holdfast.api.Application;
import dev.holdfast.server.backup.BackupFolder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens what earlier builds made of {@link Keepsakes}: a backup of each format, and data folders.
 */
@Timeout(300)
class OldBackupsIT {
  private static final Path BACKUPS = Path.of("src", "test", "backups");
  private static final String GIFT =
      """
      {"name":"café","count":-2,"tag":{"colour":"GREEN","weight":7},\
      "spares":[{"colour":"RED","weight":0}],"note":"fragile",\
      "byPlace":{"top":{"colour":"GREEN","weight":9}},"price":1.5}\
      """;

  private final Set<String> deliveries = ConcurrentHashMap.newKeySet();
  private @TempDir Path folder;
  private HttpServer courier;

  @BeforeEach
  void startCourier() throws IOException {
    courier = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    courier.createContext(
        "/deliveries",
        call -> {
          try (call) {
            deliveries.add(
                call.getRequestHeaders().getFirst("Idempotency-Key")
                    + new String(call.getRequestBody().readAllBytes(), UTF_8));
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write("{\"status\":\"delivered\"}".getBytes(UTF_8));
          }
        });
    courier.start();
    System.setProperty(Keepsakes.COURIER, "http://127.0.0.1:" + courier.getAddress().getPort());
  }

  @AfterEach
  void stopCourier() {
    courier.stop(0);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 3", "3, 3", "4, 3", "5, 3", "6, 3", "6, 48", "7, 3"})
  void allStateIsThereAndAllWorkFinishesOnce(int format, int shards) throws Exception {
    Path backup = BACKUPS.resolve("format-" + format);
    assertThat(new BackupFolder(backup).manifest().format()).isEqualTo(format);
    try (var cluster =
        new TestCluster(folder, Keepsakes.class, "--restore=" + backup, "--shards=" + shards)) {
      assertThat(cluster.command("restore", backup.toString(), "--app=" + folder.resolve("app")))
          .isEmpty();

      expectState(cluster);
      expectExport(
          cluster.output("export", "box", "--backup=" + backup, "--app=" + folder.resolve("app")));
      expectExport(cluster.output("export", "box"));
      expectKeptReplies(cluster);
      expectWorkToFinish(cluster);
      expectEachParcelOnce(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7})
  void dataFoldersOpenWithAllTheirStateAndWork(int format) throws Exception {
    try (var cluster = reopen(format, TestConfigs.Build.PLAIN)) {
      expectState(cluster);
      expectKeptReplies(cluster);
      expectWorkToFinish(cluster);
      expectEachParcelOnce(cluster);
    }
  }

  @Test
  void statusSaysThatAContinuousBackupWaitsForTheUpgradeToBeFinished(@TempDir Path place)
      throws Exception {
    try (var cluster = reopen(6, ContinuousBackupIT.uploadingTo(place.toString()))) {
      TestCluster.await(() -> cluster.command("status").startsWith("5"));
      assertThat(cluster.output(5, "status"))
          .contains("continuous backup", "it begins after holdfast finish-upgrade");

      assertThat(cluster.command("finish-upgrade")).isEmpty();

      TestCluster.await(
          () -> cluster.command("export", "box", "--backup", place.toString()).isEmpty());
      expectExport(cluster.output("export", "box", "--backup", place.toString()));
    }
  }

  @Test
  void aBackupOfFormat1IsNotLoadedWithTheWrongJar(@TempDir Path other) throws Exception {
    Path backup = BACKUPS.resolve("format-1");
    Path services = Files.createDirectories(other.resolve("META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), Tallies.class.getName());
    try (var cluster = new TestCluster(folder, Keepsakes.class, "--restore=" + backup)) {
      assertThat(cluster.command("restore", backup.toString(), "--app=" + other))
          .contains("box/", "which the jar does not declare");
    }
  }

  private TestCluster reopen(int format, TestConfigs.Build build) throws Exception {
    try (var zip = FileSystems.newFileSystem(BACKUPS.resolve("data-folders-" + format + ".zip"));
        var entries = Files.walk(zip.getPath("/"))) {
      for (Path entry : entries.skip(1).toList()) {
        Files.copy(entry, folder.resolve(entry.toString().substring(1)));
      }
    }
    return TestCluster.reopen(folder, Keepsakes.class, build);
  }

  private static void expectState(TestCluster cluster) {
    for (String box : List.of("full", "reborn")) {
      assertThat(read(cluster, box).path("gift").toString()).isEqualTo(GIFT);
      assertThat(shelfOf(cluster, box)).containsExactly("café GREEN 7");
    }
    assertThat(read(cluster, "full").path("version").asLong()).isOne();
    assertThat(read(cluster, "reborn").path("version").asLong()).isEqualTo(3);
    assertThat(cluster.call("GET", "/boxes").body()).contains("full", "reborn", "ring4");
  }

  private static void expectExport(String lines) {
    for (String box : List.of("full", "reborn")) {
      String start = "{\"id\":\"" + box + "\",";
      assertThat(lines.lines().filter(it -> it.startsWith(start)))
          .containsExactly(
              start + "\"cell\":\"gift\",\"value\":" + GIFT + "}",
              start
                  + "\"map\":\"shelf\",\"key\":\"café\",\"value\":{\"colour\":\"GREEN\",\"weight\":7}}");
    }
  }

  /** Run anew, the first would give version 2, and the second would delete the box. */
  private static void expectKeptReplies(TestCluster cluster) {
    assertThat(cluster.callWith(GIFT, "PUT", "/boxes/full", "Idempotency-Key", "filled").body())
        .isEqualTo("1");
    assertThat(cluster.call("DELETE", "/boxes/reborn", "Idempotency-Key", "refused").body())
        .contains("It is empty.");
  }

  private void expectWorkToFinish(TestCluster cluster) {
    for (String box : List.of("reader", "slow", "busy")) {
      assertThat(cluster.command("parked", "--retry=box/" + box)).isEmpty();
    }
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          assertThat(shelfOf(cluster, "reader")).containsExactly("card 1 RED 2", "card 2 GREEN 3");
          assertThat(shelfOf(cluster, "busy"))
              .containsExactly(
                  "answer quick GREEN 4",
                  "answer slow RED 5",
                  "call delivered GREEN 1",
                  "timer rang RED 0");
        });
    assertThat(deliveries)
        .singleElement()
        .asString()
        .endsWith("{\"colour\":\"GREEN\",\"weight\":1}");
  }

  /** A new parcel follows the restored ones of its pair, and must not be taken for a repeat. */
  private static void expectEachParcelOnce(TestCluster cluster) {
    assertThat(cluster.call("POST", "/boxes/ring4/parcels").statusCode()).isEqualTo(204);
    Awaitility.await()
        .during(Duration.ofSeconds(1))
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(
                    IntStream.range(0, 5)
                        .mapToObj(i -> read(cluster, "ring" + i + "/parcels"))
                        .mapToLong(
                            it -> it.required("sent").asLong() - it.required("received").asLong())
                        .sum())
                .isZero());
  }

  private static List<String> shelfOf(TestCluster cluster, String box) {
    return read(cluster, box).path("shelf").valueStream().map(JsonNode::asString).toList();
  }

  private static JsonNode read(TestCluster cluster, String path) {
    return JsonMapper.shared().readTree(cluster.call("GET", "/boxes/" + path).body());
  }
}
