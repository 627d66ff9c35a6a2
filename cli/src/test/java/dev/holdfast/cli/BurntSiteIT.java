package dev.holdfast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.SeaweedFs;
import dev.holdfast.host.folder.Folders;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Every node dies in the middle of a sale, and only the bucket is left. */
@Timeout(420)
class BurntSiteIT {
  private static final String PLACE = "s3://" + SeaweedFs.BUCKET + "/shop";

  @TempDir Path folder;

  @Test
  void aRestoreFromS3HasEveryHoldUpToItsMoment() throws Exception {
    Assumptions.assumeTrue(SeaweedFs.isInstalled(), "see .ci/run");
    try (var s3 = new SeaweedFs(folder.resolve("s3"))) {
      Map<Integer, Instant> confirmed;
      Instant settled;
      try (var shop = new Shop(folder.resolve("a"), s3.environment(), "--backup", PLACE)) {
        shop.sell();
        shop.awaitHolds(200);
        shop.kill(shop.nodes().getLast());
        shop.awaitHolds(200);
        shop.restart(shop.nodes().getLast());
        shop.awaitHolds(200);
        settled = Instant.now();
        Shop.eventually()
            .until(() ->
                shop.holdfast(
                            "look", "export", "none", "--backup", PLACE, "--at", settled.toString())
                        .waitFor()
                    == 0);
        shop.nodes().forEach(shop::kill);
        shop.stopSelling();
        confirmed = shop.confirmed;
      }
      Folders.deleteTree(folder.resolve("a"));

      try (var shop = new Shop(folder.resolve("b"), s3.environment(), "--restore", PLACE)) {
        Matcher told = Pattern.compile("saved before (\\S+Z)").matcher(shop.outputOf("launcher"));
        assertThat(told.find()).isTrue();
        Instant moment = Instant.parse(told.group(1));
        List<Integer> restored =
            shop.linesOf("export", "show", shop.admin()).stream()
                .map(JsonMapper.shared()::readTree)
                .filter(line -> line.path("map").asString("").equals("holds"))
                .map(line -> line.path("value").path("seats").path(0).asInt())
                .toList();

        assertThat(moment).isAfterOrEqualTo(settled.truncatedTo(ChronoUnit.MILLIS));
        assertThat(restored)
            .doesNotHaveDuplicates()
            .containsAll(
                confirmed.keySet().stream()
                    .filter(it -> confirmed.get(it).isBefore(moment))
                    .toList());
      }
    }
  }
}
