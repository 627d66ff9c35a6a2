package dev.holdfast.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A show numbers its holds by the version of its first feed, so that must never start again. */
class RenamedFeedTest {
  @RegisterExtension final TestCluster cluster = TestCluster.of(withFeeds("seats"));

  @Test
  void aJarThatRenamesAFeedIsRefused() {
    assertThatThrownBy(() -> cluster.upgradeTo(withFeeds("map")))
        .hasMessageContaining("lost the feed show/seats and gained the feed show/map");
  }

  @Test
  void soIsOneThatDoesItInTwoSteps() {
    cluster.upgradeTo(withFeeds());

    assertThatThrownBy(() -> cluster.upgradeTo(withFeeds("map"))).hasMessageContaining("rename");
  }

  @Test
  void orByTakingBackAFeedThatItHadGivenUp() {
    cluster.upgradeTo(withFeeds("seats", "map"));
    cluster.upgradeTo(app -> {
      withFeeds("seats").define(app);
      app.type("other", self -> self);
      app.retired("show/map");
    });

    assertThatThrownBy(() -> cluster.upgradeTo(withFeeds("map")))
        .hasMessageContaining("lost the feed show/seats");
  }

  @Test
  void aFeedMayBeAddedAndTakenAwayAgain() {
    assertThat(hold("a").body()).isEqualTo("1");
    cluster.upgradeTo(withFeeds("map", "seats"));
    assertThat(hold("b").body()).isEqualTo("1");

    cluster.upgradeTo(withFeeds("seats"));

    assertThat(hold("a").body()).isEqualTo("2");
    assertThat(hold("b").body()).isEqualTo("1");
  }

  @Test
  void aRetiredFeedMayBeReplaced() {
    hold("a");

    cluster.upgradeTo(app -> {
      withFeeds("map").define(app);
      app.retired("show/seats");
    });

    assertThat(hold("a").body()).isEqualTo("1");
  }

  @Test
  void anObjectWaitsIfTheCheckAtStartCouldNotSeeTheRename() {
    hold("a");

    cluster.upgradeTo(withUnseenFeeds("map"));

    assertThat(hold("b").body()).isEqualTo("1");
    assertThat(hold("a").status()).isEqualTo(503);
  }

  @Test
  void alsoIfAJarThatWasRolledBackHasDeclaredTheNewName() {
    cluster.upgradeTo(withUnseenFeeds("seats", "map"));
    hold("a");
    cluster.upgradeTo(withUnseenFeeds("seats"));
    hold("a");

    cluster.upgradeTo(withUnseenFeeds("map"));

    assertThat(hold("a").status()).isEqualTo(503);
  }

  @Test
  void anUnseenFeedThatHasPublishedMayGoOnlyIfItIsRetired() {
    cluster.upgradeTo(withUnseenFeeds("ticker", "result"));
    hold("a");

    cluster.upgradeTo(withUnseenFeeds("result"));
    assertThat(hold("a").status()).isEqualTo(503);

    cluster.upgradeTo(app -> {
      withUnseenFeeds("result").define(app);
      app.retired("show/ticker");
    });
    assertThat(hold("a").body()).isEqualTo("1");
  }

  @Test
  void aRollbackDoesNotRepeatTheVersionsOfAFeedThatHasMoved() {
    cluster.upgradeTo(withFeeds("map", "seats"));
    hold("a");
    cluster.upgradeTo(app -> {
      withFeeds("map").define(app);
      app.moved("show/seats", "show/map");
    });
    assertThat(hold("a").body()).isEqualTo("2");

    cluster.upgradeTo(withFeeds("seats"));

    assertThat(hold("b").body()).isEqualTo("1");
    assertThat(hold("a").status()).isEqualTo(503);
  }

  private static Application withUnseenFeeds(String... names) {
    return app ->
        app.type(
                "show",
                self -> self.id().equals("0") ? publishers(self, "seats") : publishers(self, names))
            .post("/shows/{id}", (feeds, _) -> Reply.ok(feeds.getFirst().publish("")));
  }

  private Answer hold(String show) {
    return cluster.post("/shows/" + show, Map.of());
  }

  private static Application withFeeds(String... names) {
    return app ->
        app.type("show", self -> publishers(self, names))
            .post("/shows/{id}", (feeds, _) -> Reply.ok(feeds.getFirst().publish("")));
  }

  private static List<Publisher<String>> publishers(Context self, String... names) {
    return Stream.of(names)
        .map(name -> Feed.json(name, String.class, String.class, (view, _) -> view))
        .map(feed -> self.publisher(feed, () -> Optional.of("")))
        .toList();
  }
}
