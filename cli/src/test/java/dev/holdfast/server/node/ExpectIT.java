package dev.holdfast.server.node;

import static dev.holdfast.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code holdfast expect}, from the command line to the balancer's moves. */
@Timeout(300)
class ExpectIT {
  private static final int SHARDS = 12;
  private static final int LARGE = 2;

  /** The balancer's rounds go by the grace period. */
  private static final Settings BRISK =
      Settings.DEFAULTS.withRepair(
          Duration.ofSeconds(3).toNanos(), Settings.DEFAULTS.repairBytesPerSecond());

  private @TempDir Path folder;

  @Test
  void anAnnouncedObjectHasTheLargeNodeToItselfUntilThatIsTakenBack() throws Exception {
    var build = new TestConfigs.Build(node -> node == LARGE ? 4 : 1, BRISK);
    try (var cluster = new TestCluster(folder, Tallies.class, build, "--shards=" + SHARDS)) {
      await(() -> shardsOnLarge(cluster) > SHARDS / 2);
      String hot =
          IntStream.range(0, 1000)
              .mapToObj(number -> "tally/t" + number)
              .filter(object -> !isOnLarge(cluster, object))
              .findFirst()
              .orElseThrow();

      assertThat(cluster.command("expect", hot, "--writes=40000")).isEmpty();
      await(() -> isOnLarge(cluster, hot) && shardsOnLarge(cluster) == 1);

      assertThat(cluster.command("expect", hot, "--writes=0")).isEmpty();
      await(() -> shardsOnLarge(cluster) > SHARDS / 2);

      assertThat(cluster.command("expect", hot, "--writes=9999999", "--minutes=99999"))
          .as("the most that the command allows")
          .isEmpty();
      assertThat(cluster.command("expect", "nothing/a", "--writes=1"))
          .startsWith("1 ")
          .contains("no such type");
    }
  }

  private static boolean isOnLarge(TestCluster cluster, String object) {
    return ask(cluster, "/objects/" + object).path("owner").asString().equals("n" + LARGE);
  }

  private static int shardsOnLarge(TestCluster cluster) {
    return ask(cluster, "/cluster").path("nodes").path(LARGE).path("owned").asInt(0);
  }

  private static JsonNode ask(TestCluster cluster, String path) {
    return JsonMapper.shared().readTree(cluster.admin(0, "GET", path, "").body());
  }
}
