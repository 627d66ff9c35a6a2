package dev.holdfast.faults.it;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.PortBlock;
import dev.holdfast.faults.guarded.Guarded;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Client;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotationIT {
  private static final String NEW_TOKEN = "n".repeat(32);
  private static final Call ADD = Call.of("POST", "/shows/a/add", "");

  @Test
  void aSecretAndTheAdminTokenChangeWithNoRestartAndNoFailedRequest(@TempDir Path folder)
      throws IOException {
    Path password = Files.writeString(folder.resolve("password"), "old");
    List<String> options =
        List.of(
            "--tls",
            "--shards=3",
            "--heap=512m",
            Site.NO_REHEARSAL,
            "--app=" + Jars.of(Guarded.class),
            "--secret=password=" + password);
    try (var ports = PortBlock.reserve()) {
      var cluster =
          Cluster.start(Cluster.checkout(), Site.freshFolder("rotation"), ports.base(), options);
      try (cluster) {
        rotateSecret(cluster.nodes().getFirst().http(), password);
        rotateToken(
            cluster.nodes().getFirst().admin(),
            cluster.authority().orElseThrow().resolveSibling("admin.token"));
      } finally {
        cluster.discardData();
      }
    }
  }

  private static void rotateSecret(Client anybody, Path password) throws IOException {
    try (var before = bearing(anybody, "old.ann");
        var after = bearing(anybody, "new.ann")) {
      Site.expect(401, after.ask(ADD));
      var added = new AtomicInteger();

      Files.writeString(password, "new");
      Site.await(
          "the old password is refused",
          () -> {
            var answer = before.ask(ADD);
            if (answer.status() != 401) {
              assertThat(Site.expect(200, answer).integer("count"))
                  .isEqualTo(added.incrementAndGet());
            }
            return answer.status() == 401;
          });

      assertThat(Site.expect(200, after.ask(ADD)).integer("count")).isEqualTo(added.get() + 1);
    }
  }

  private static void rotateToken(Client before, Path file) throws IOException {
    Call status = Call.get("/cluster");
    try (var after = bearing(before, NEW_TOKEN)) {
      Site.expect(401, after.ask(status));

      Files.writeString(file, before.trust().token() + "\n" + NEW_TOKEN);
      Site.expect(200, before.ask(status));
      Site.expect(200, after.ask(status));

      Files.writeString(file, NEW_TOKEN);
      Site.expect(401, before.ask(status));
      Site.expect(200, after.ask(status));
    }
  }

  private static Client bearing(Client like, String token) {
    return new Client(like.address(), like.trust().bearing(token));
  }
}
