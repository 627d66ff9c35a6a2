package dev.holdfast.server.node;

import static dev.holdfast.server.node.TestCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.json.Json;
import dev.holdfast.replication.Settings;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupTarget;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.node.TestConfigs.Build;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Any moment of a folder's continuous backup is one moment for all objects. */
@Timeout(300)
class ContinuousBackupIT {
  private static final int COINS = 2 * Ring.PURSES;

  private @TempDir Path folder;

  @Test
  void noCoinIsLostOrDoubledAtAnEarlierMomentOrTheNewest() throws Exception {
    String place = Files.createDirectory(folder.resolve("backup")).toString();
    String earlier;
    long sentBefore;
    long sentAfter;
    Ring.passing = true;
    try (var cluster =
        new TestCluster(folder.resolve("a"), Ring.class, uploadingTo(place), "--shards=8")) {
      for (int coin = 0; coin < COINS; coin++) {
        assertThat(cluster.call("POST", "/purses/" + coin % Ring.PURSES + "/coins").statusCode())
            .isEqualTo(204);
      }
      cluster.restartLast(Ring.class);
      sentBefore = count(cluster, 0).sent();
      earlier = Instant.now().plusMillis(5).toString();
      Thread.sleep(10);
      sentAfter = count(cluster, 0).sent();
      await(() -> count(cluster, 0).sent() > sentAfter + 4 * COINS);
      await(() -> cluster.command("export", "purse", "--backup", place, "--at", earlier).isEmpty());

      String sent =
          cluster
              .output("export", "purse", "0", "--backup", place, "--at", earlier)
              .lines()
              .filter(it -> it.contains("sent"))
              .findFirst()
              .orElseThrow();
      long then = Long.parseLong(sent.replaceAll(".*\"value\":(\\d+).*", "$1"));
      assertThat(then).isBetween(sentBefore, sentAfter);
      assertThat(
              cluster.output("inspect", "purse/0", "--state", "--backup", place, "--at", earlier))
          .contains("cell sent  " + then);
      assertThat(cluster.command("restore", place)).contains("not made for this backup");
    }
    try (var cluster = new TestCluster(folder.resolve("b"), Ring.class, "--restore", place)) {
      assertThat(cluster.command("restore", place, "--at", earlier))
          .contains("was made for the moment " + earlier.substring(0, 2));
      assertRestoresEveryCoin(cluster, "restore", place);
      assertThat(count(cluster, 0).sent()).isGreaterThan(sentAfter + 4 * COINS);
    }
    try (var cluster =
        new TestCluster(
            folder.resolve("c"),
            Ring.class,
            uploadingTo(place),
            "--restore",
            place,
            "--at",
            earlier)) {
      assertRestoresEveryCoin(cluster, "restore", place, "--at", earlier);
      assertThat(count(cluster, 0).sent()).isBetween(sentBefore, sentAfter);
      assertThat(cluster.command("export", "purse", "--backup", place))
          .contains("several clusters");
      String own =
          place
              + "/"
              + Json.read(cluster.admin(0, "GET", "/nodes", "").body().getBytes(UTF_8), Roll.class)
                  .cluster();
      List<String> live = cluster.output("export", "purse").lines().sorted().toList();
      await(() ->
          cluster.command("export", "purse", "--backup", own).isEmpty()
              && cluster
                  .output("export", "purse", "--backup", own)
                  .lines()
                  .sorted()
                  .toList()
                  .equals(live));
    }
  }

  @Test
  void aFolderThatIsAwayShowsInStatusAndAGaugeAndIsCaughtUpWith() throws Exception {
    Path place = folder.resolve("backup");
    Ring.passing = false;
    try (var cluster =
        new TestCluster(
            folder.resolve("a"), Ring.class, uploadingTo(place.toString()), "--shards=4")) {
      assertThat(cluster.call("POST", "/purses/0/coins").statusCode()).isEqualTo(204);
      await(() ->
          cluster.admin(0, "GET", "/metrics", "").body().contains("holdfast_backup_failing 1"));
      await(() -> cluster.command("status").startsWith("5"));
      assertThat(cluster.output(5, "status"))
          .contains("continuous backup", "there is no folder " + place);

      Files.createDirectory(place);

      await(() -> cluster.command("status").isEmpty());
      await(() -> cluster.command("export", "purse", "--backup", place.toString()).isEmpty());
      assertThat(cluster.output("export", "purse", "0", "--backup", place.toString()))
          .contains("\"sent\",\"value\":1");
      assertThat(cluster.admin(0, "GET", "/metrics", "").body())
          .contains("holdfast_backup_lag_seconds");
    }
  }

  private static void assertRestoresEveryCoin(TestCluster cluster, String... command) {
    Ring.passing = false;
    assertThat(cluster.command(command)).isEmpty();
    await(() -> counts(cluster).stream().mapToLong(Ring.Count::kept).sum() >= COINS);
    List<Ring.Count> counts = counts(cluster);
    assertThat(counts.stream().mapToLong(Ring.Count::kept).sum()).isEqualTo(COINS);
    for (int purse = 0; purse < Ring.PURSES; purse++) {
      assertThat(counts.get((purse + 1) % Ring.PURSES).received())
          .isEqualTo(counts.get(purse).sent());
    }
  }

  static Build uploadingTo(String place) {
    return new Build(
        _ -> 1,
        Settings.DEFAULTS,
        Optional.of(new BackupTarget(Location.parse(place), Duration.ofDays(1))));
  }

  private static List<Ring.Count> counts(TestCluster cluster) {
    return IntStream.range(0, Ring.PURSES).mapToObj(purse -> count(cluster, purse)).toList();
  }

  private static Ring.Count count(TestCluster cluster, int purse) {
    return Json.read(
        cluster.call("GET", "/purses/" + purse).body().getBytes(UTF_8), Ring.Count.class);
  }
}
