package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Definition;
import dev.holdfast.api.Reply;
import dev.holdfast.host.release.Build;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.server.process.SocketBudget;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class WaitingPlacesIT {
  @TempDir Path folder;

  /** Of 80 connections, 60 may be kept for long, and one object's clients get half of those. */
  @Test
  void anAssembledNodeSendsAwayTheWaitingClientsThatItHasNoPlaceFor() throws Exception {
    var config = new TestConfigs(folder, "", 0).of(0, "app");
    var cluster =
        new ScratchCluster(config, folder.resolve("scratch"), false, new SocketBudget(80));
    var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    try {
      var application = AppDefinition.of(WaitingPlacesIT::define, Map.of());
      int port = cluster.start(application, Build.CURRENT.formats().newest()).getFirst().getPort();
      var request =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/rooms/r"))
              .POST(HttpRequest.BodyPublishers.noBody())
              .build();
      var statuses = new LinkedBlockingQueue<Integer>();

      for (int i = 0; i < 35; i++) {
        var _ =
            client
                .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .thenAccept(response -> statuses.add(response.statusCode()));
      }

      for (int i = 0; i < 5; i++) {
        assertThat(statuses.take()).isIn(429, 503);
      }
    } finally {
      client.shutdownNow();
      cluster.discard();
    }
  }

  private static void define(Definition app) {
    app.type("room", self -> self)
        .post("/rooms/{id}", (self, _) -> self.defer(Duration.ofSeconds(50), Reply.ok("late")));
  }
}
