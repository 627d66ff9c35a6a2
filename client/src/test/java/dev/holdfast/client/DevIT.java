package dev.holdfast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.faults.cluster.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code holdfast dev} on the quickstart's jar, while an author changes it. */
@Timeout(300)
class DevIT {
  private static final String SOURCE = "examples/quickstart/src/main/java/com/example/Auction.java";

  private @TempDir Path folder;
  private Path jar;
  private Path output;

  @Test
  void eachBuildIsPickedUpWithTheDataKeptAndABadOneLeavesTheLastRunning() throws Exception {
    jar =
        Files.copy(
            Documents.ROOT.resolve("examples/quickstart/target/auctions.jar"),
            folder.resolve("app.jar"));
    output = folder.resolve("output");
    Path secret = Files.writeString(folder.resolve("key"), "old");
    try (var ports = PortBlock.reserve();
        var holdfast = Holdfast.at("http://127.0.0.1:" + ports.base()).build()) {
      Process dev =
          new ProcessBuilder(
                  Documents.ROOT + "/holdfast",
                  "dev",
                  jar.toString(),
                  "--secret=key=" + secret,
                  "--dir=" + folder.resolve("data"),
                  "--base-port=" + ports.base())
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      try {
        awaitOutput("Running");
        holdfast.send(AuthorsIT.BID.at("lamp").with(new AuthorsIT.Bid("first", 30)));

        Files.writeString(secret, "new");
        awaitOutput("because a secret has changed");
        rebuild("Nobody has bid yet.", "Be the first.");
        awaitOutput("Running.*Running");
        rebuild("String bidder", "String name");
        awaitOutput("this one is refused.*bidder");

        assertThat(holdfast.send(AuthorsIT.BEST.at("lamp")))
            .isEqualTo(new AuthorsIT.Bid("first", 30));
        assertThatThrownBy(() -> holdfast.send(AuthorsIT.BEST.at("vase")))
            .hasMessageContaining("Be the first.");
      } finally {
        dev.destroy();
        dev.waitFor();
      }
    }
  }

  private void awaitOutput(String pattern) {
    Awaitility.await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() -> assertThat(output).content().containsPattern("(?s)" + pattern));
  }

  private void rebuild(String was, String is) throws IOException {
    Path source =
        Files.writeString(folder.resolve("Auction.java"), Documents.read(SOURCE).replace(was, is));
    String classes = folder.resolve("classes").toString();
    AuthorsIT.run(
        "javac",
        "-cp",
        Documents.ROOT + "/api/target/holdfast-api.jar",
        "-d",
        classes,
        source.toString());
    AuthorsIT.run("jar", "--update", "--file", jar.toString(), "-C", classes, ".");
  }
}
