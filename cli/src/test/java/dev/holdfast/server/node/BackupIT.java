package dev.holdfast.server.node;

import static dev.holdfast.server.node.TestCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.json.Json;
import dev.holdfast.server.admin.Roll;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup is of one moment for all objects, however many messages are in flight between them. */
@Timeout(300)
class BackupIT {
  private static final int COINS = 10 * Ring.PURSES;
  private static final String GOES_ON = "from the best copy left";

  private @TempDir Path folder;

  @Test
  void noCoinIsLostOrDoubledThroughTwoBackupsAndTwoRestores() throws Exception {
    String first = folder.resolve("first").toString();
    String second = folder.resolve("second").toString();
    Ring.passing = true;
    try (var cluster = new TestCluster(folder.resolve("a"), Ring.class, "--shards=8")) {
      for (int coin = 0; coin < COINS; coin++) {
        assertThat(cluster.call("POST", "/purses/" + coin % Ring.PURSES + "/coins").statusCode())
            .isEqualTo(204);
      }
      assertThat(cluster.command("backup", first)).isEmpty();

      long afterwards = count(cluster, 0).sent();
      await(() -> count(cluster, 0).sent() > afterwards + COINS);
      assertThat(cluster.command("backup", first)).contains("is not empty");
      assertThat(cluster.command("restore", first)).contains("was not made for this backup");
    }

    try (var cluster = new TestCluster(folder.resolve("b"), Ring.class, "--restore", first)) {
      refusesWhatIsDamaged(cluster, Path.of(first));
      assertThat(cluster.command("restore", first)).isEmpty();
      assertThat(cluster.command("restore", first))
          .as("a repeat, which must overwrite nothing")
          .isEmpty();
      assertThat(cluster.command("backup", second)).isEmpty();
    }

    try (var cluster = new TestCluster(folder.resolve("c"), Ring.class, "--restore", second)) {
      cluster.nodes.getLast().close();
      assertThat(cluster.command("restore", second)).isEmpty();

      Ring.passing = false;
      await(() -> counts(cluster).stream().mapToLong(Ring.Count::kept).sum() >= COINS);
      List<Ring.Count> counts = counts(cluster);
      assertThat(counts.stream().mapToLong(Ring.Count::kept).sum()).isEqualTo(COINS);
      for (int purse = 0; purse < Ring.PURSES; purse++) {
        assertThat(counts.get((purse + 1) % Ring.PURSES).received())
            .isEqualTo(counts.get(purse).sent());
      }
    }
  }

  @Test
  void aCommandThatWouldLabelTheBackupWithAnotherFormatIsRefused() throws Exception {
    try (var cluster = new TestCluster(folder, Ring.class, "--shards=2")) {
      for (String format : List.of("", "3", "99")) {
        assertThat(cluster.admin(0, "PUT", "/backups/b", format).body()).contains("another build");
      }
    }
  }

  @Test
  void acceptLossSaysWhatBecameOfShardsThatWereMadeForABackup() throws Exception {
    String backup = folder.resolve("backup").toString();
    try (var cluster = new TestCluster(folder.resolve("a"), Ring.class, "--shards=1")) {
      assertThat(cluster.command("backup", backup)).isEmpty();
    }

    try (var cluster = new TestCluster(folder.resolve("b"), Ring.class, "--restore", backup)) {
      await(() -> cluster.admin(0, "GET", "/cluster", "").body().contains("awaiting_restore"));
      saveDisks(cluster, "sealed");
      await(() -> cluster.admin(0, "GET", "/cluster", "").body().contains("awaiting_restore"));
      assertThat(goBackTo(cluster, "sealed")).contains("holdfast restore").doesNotContain(GOES_ON);
      refusesToOpenWithoutTheEarlierChunks(cluster);

      assertThat(cluster.command("restore", backup)).isEmpty();
      assertThat(goBackTo(cluster, "sealed")).contains("start empty").doesNotContain(GOES_ON);

      saveDisks(cluster, "emptied");
      assertThat(cluster.call("POST", "/purses/0/coins").statusCode()).isEqualTo(204);
      assertThat(goBackTo(cluster, "emptied")).contains(GOES_ON).doesNotContain("start empty");
    }
  }

  @Test
  void aRestoreStopsIfAnotherClusterTakesTheAddresses() throws Exception {
    String backup = folder.resolve("backup").toString();
    try (var cluster = new TestCluster(folder.resolve("a"), Ring.class, "--shards=1")) {
      assertThat(cluster.command("backup", backup)).isEmpty();
    }

    PrintStream usual = System.out;
    try (var cluster = new TestCluster(folder.resolve("b"), Ring.class, "--restore", backup)) {
      String first = idOf(cluster);
      // The command prints this line after its checks and before it loads anything.
      System.setOut(
          new PrintStream(usual, true, UTF_8) {
            @Override
            public void println(String line) {
              if (line.startsWith("Loading")) {
                assertThatCode(() -> makeAgain(cluster, backup)).doesNotThrowAnyException();
              }
            }
          });
      assertThat(cluster.command("restore", backup)).contains(first, "has been replaced");

      await(() -> cluster.admin(0, "GET", "/cluster", "").body().contains("awaiting_restore"));
      for (int node = 0; node < TestCluster.NODES; node++) {
        String open = "/restore/" + first + "/shards/0/after/0/open/1";
        assertThat(cluster.admin(node, "POST", open, "").body()).contains("another cluster");
      }
    } finally {
      System.setOut(usual);
    }
  }

  private void makeAgain(TestCluster cluster, String backup) throws Exception {
    cluster.stopNodes();
    cluster.loseCoordinator();
    for (int node = 0; node < TestCluster.NODES; node++) {
      Folders.deleteTree(folder.resolve("b/data" + node));
    }
    cluster.init("--restore", backup);
    cluster.awaitStarts(cluster.startNodes());
  }

  private static String idOf(TestCluster cluster) {
    return Json.read(cluster.admin(0, "GET", "/nodes", "").body().getBytes(UTF_8), Roll.class)
        .cluster();
  }

  /** These are the requests of a restore that was suspended while its chunks were lost. */
  private static void refusesToOpenWithoutTheEarlierChunks(TestCluster cluster) {
    String next = "/restore/" + idOf(cluster) + "/shards/0/after/1";
    for (String path : List.of(next, next + "/open/1")) {
      assertThat(
              IntStream.range(0, TestCluster.NODES)
                  .mapToObj(node -> cluster.admin(node, "POST", path, "").body()))
          .anyMatch(answer -> answer.contains("must be sent from its start"));
    }
  }

  private void saveDisks(TestCluster cluster, String name) throws Exception {
    cluster.stopNodes();
    copyDisks(folder.resolve("b"), folder.resolve(name));
    cluster.awaitStarts(cluster.startNodes());
  }

  /** Puts saved disks back on every node, and returns what {@code accept-loss} then says. */
  private String goBackTo(TestCluster cluster, String name) throws Exception {
    cluster.stopNodes();
    copyDisks(folder.resolve(name), folder.resolve("b"));
    cluster.awaitStarts(cluster.startNodes());
    await(() -> cluster.admin(0, "GET", "/cluster", "").body().contains("majority_lost"));
    return cluster.output("accept-loss", "--confirmed-writes-may-be-lost");
  }

  private static void copyDisks(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    for (int node = 0; node < TestCluster.NODES; node++) {
      Folders.deleteTree(to.resolve("data" + node));
      copy(from.resolve("data" + node), to.resolve("data" + node));
    }
  }

  private static void refusesWhatIsDamaged(TestCluster cluster, Path backup) throws IOException {
    Path file = backup.resolve("shards/7");
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 1));
    assertThat(cluster.command("restore", backup.toString())).contains(file + " is damaged");
    Files.write(file, whole);

    Path manifest = backup.resolve("backup.json");
    String json = Files.readString(manifest);
    Files.writeString(manifest, json.replaceFirst("\"bytes\":[0-9]+", "\"bytes\":0"));
    assertThat(cluster.command("restore", backup.toString())).contains(manifest + " is damaged");
    Files.writeString(manifest, json);

    assertThat(cluster.admin(0, "POST", "/restore/any/shards/0/after/0", "junk").statusCode())
        .isEqualTo(400);
    await(() -> cluster.admin(0, "GET", "/cluster", "").body().contains("awaiting_restore"));
    for (int node = 0; node < TestCluster.NODES; node++) {
      assertThat(cluster.admin(node, "GET", "/restore", "").body()).contains("\"open\":[]");
    }
  }

  private static List<Ring.Count> counts(TestCluster cluster) {
    return IntStream.range(0, Ring.PURSES).mapToObj(purse -> count(cluster, purse)).toList();
  }

  private static Ring.Count count(TestCluster cluster, int purse) {
    return Json.read(
        cluster.call("GET", "/purses/" + purse).body().getBytes(UTF_8), Ring.Count.class);
  }

  private static void copy(Path from, Path to) throws IOException {
    Files.createDirectories(to.getParent());
    try (var paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }
}
