package dev.holdfast.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A test that is expected to fail is skipped while its bug is there, and fails once it is not. */
class LargeFeedsTest {
  private static final Feed<String, String> FEED =
      Feed.json("page", String.class, String.class, (view, _) -> view);

  private static final class Page {
    final Cell<Integer> length;
    final Cell<byte[]> ballast;
    final Publisher<String> publisher;

    Page(Context self) {
      length = self.cell("length", Integer.class);
      ballast = self.cell("ballast", byte[].class);
      publisher = self.publisher(FEED, () -> length.get().map("x"::repeat));
    }
  }

  @RegisterExtension
  final TestCluster cluster =
      TestCluster.of(app ->
          app.type("page", Page::new)
              .watch("/pages/{id}/watch", FEED)
              .put(
                  "/pages/{id}",
                  (page, request) -> {
                    page.length.set((int) request.query("length", 0, 0, 8 << 20));
                    return Reply.noContent();
                  })
              .post(
                  "/pages/{id}",
                  (page, request) -> {
                    page.ballast.set(new byte[(int) request.query("bytes", 0, 0, 4 << 20)]);
                    for (long i = request.query("changes", 0, 0, 50_000); i > 0; i--) {
                      page.publisher.publish("x".repeat(100));
                    }
                    return Reply.noContent();
                  }));

  @Test
  void aWatcherDoesNotMakeALongTurnTooLarge() {
    givenALargeView();
    cluster.watch("/pages/a/watch").next();

    assertThat(cluster.post("/pages/a?changes=45000", Map.of()).status()).isEqualTo(204);
  }

  @Test
  void aTurnThatFitsAloneFitsWhileItIsWatched() {
    givenALargeView();
    String turn = "/pages/a?changes=1000&bytes=" + ((4 << 20) - 50_000);
    assertThat(cluster.post(turn, Map.of()).status()).isEqualTo(204);
    cluster.watch("/pages/a/watch").next();

    assertThat(cluster.post(turn, Map.of()).status()).isEqualTo(204);
  }

  private void givenALargeView() {
    assertThat(cluster.put("/pages/a?length=100000", Map.of()).status()).isEqualTo(204);
  }
}
