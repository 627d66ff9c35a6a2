package dev.holdfast.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Feed;
import dev.holdfast.api.ObjectType;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.larkfield.Larkfield;
import dev.holdfast.runtime.app.AppDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ViewReadsTest {
  private static final Feed<Long, Long> VOTES =
      Feed.json("votes", Long.class, Long.class, Long::sum);

  record Ballots(Map<String, List<Long>> byChoice) {}

  private static final Feed<Ballots, Long> BALLOTS =
      Feed.json("ballots", Ballots.class, Long.class, ViewReadsTest::after);

  private static Ballots after(Ballots view, long vote) {
    var votes = new ArrayList<>(view.byChoice.getOrDefault("yes", List.of()));
    votes.add(vote);
    return new Ballots(new HashMap<>(Map.of("yes", votes)));
  }

  private static Optional<Reply> ballots(Ballots view, long version, Request request) {
    request.query("clear").ifPresent(_ -> view.byChoice.values().forEach(List::clear));
    return Optional.of(Reply.ok(view));
  }

  private static final class Poll {
    final Counter votes;
    final Publisher<Long> feed;

    Poll(Context self) {
      votes = self.counter("count");
      feed = self.publisher(VOTES, () -> Optional.of(votes.get()));
      self.view(BALLOTS, feed, this::ballots);
    }

    Ballots ballots() {
      return new Ballots(Map.of("yes", Collections.nCopies((int) votes.get(), 1L)));
    }

    Reply vote() {
      votes.next();
      feed.publish(1L);
      return Reply.noContent();
    }

    Reply voteTwiceAndPublishOnce() {
      votes.next();
      return vote();
    }
  }

  @RegisterExtension
  final TestCluster cluster =
      TestCluster.of(
              app -> {
                new Larkfield().define(app);
                app.authenticator(knock -> knock.header("User"));
                app.type("poll", Poll::new)
                    .post("/polls/{id}", (poll, _) -> poll.vote())
                    .post("/polls/{id}/twice", (poll, _) -> poll.voteTwiceAndPublishOnce())
                    .get("/polls/{id}", (poll, _) -> Reply.ok("turn " + poll.votes.get()))
                    .fromView(
                        VOTES,
                        (votes, _, request) ->
                            Optional.of(
                                Reply.ok(
                                    "view %d for %s in %s"
                                        .formatted(
                                            votes + request.query("plus", 0, 0, 9),
                                            request.caller().orElseThrow(),
                                            request.header("Language").orElse("any")))))
                    .withHeaders("Language")
                    .get("/polls/{id}/ballots", (_, _) -> Reply.noContent())
                    .fromView(BALLOTS, ViewReadsTest::ballots);
              })
          .withSetting("payments", "off");

  @Test
  void aCrowdIsAnsweredFromTheViewThroughATakeoverAndALoneReadByATurn() {
    cluster.setHeader("User", "ann");
    cluster.post("/polls/p", Map.of());
    assertThat(cluster.get("/polls/p").as(String.class)).isEqualTo("turn 1");
    assertThat(cluster.getInCrowd("/polls/p").as(String.class)).isEqualTo("view 1 for ann in any");

    cluster.post("/polls/p", Map.of());
    cluster.crashOwner();
    cluster.setHeader("Language", "fi");

    assertThat(cluster.getInCrowd("/polls/p").as(String.class)).isEqualTo("view 2 for ann in fi");
    assertThat(cluster.getInCrowd("/polls/p?plus=x").code()).isEqualTo("bad_request");
  }

  @Test
  void aReaderMayReplyWithItsViewButCannotChangeWhatApplyHasMade() {
    cluster.setHeader("User", "ann");
    cluster.getInCrowd("/polls/p/ballots");
    cluster.post("/polls/p", Map.of());

    assertThat(cluster.getInCrowd("/polls/p/ballots?clear=1").status()).isEqualTo(204);
    assertThat(cluster.getInCrowd("/polls/p/ballots").as(Ballots.class))
        .isEqualTo(new Ballots(Map.of("yes", List.of(1L))));
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aChangeThatDoesNotMatchItsTurnMakesNoReadStale() {
    cluster.setHeader("User", "ann");
    cluster.post("/polls/p", Map.of());
    Supplier<List<String>> atManyNodes =
        () ->
            Stream.generate(() -> cluster.getInCrowd("/polls/p").as(String.class))
                .limit(9)
                .toList();
    assertThat(atManyNodes.get()).containsOnly("view 1 for ann in any");

    cluster.post("/polls/p/twice", Map.of());

    assertThat(atManyNodes.get()).as("the known bug is gone").contains("view 2 for ann in any");
    Assumptions.abort("known bug: journal/bugs/a-change-that-belies-its-turn.md");
  }

  @Test
  void aStrangerGetsNothingFromAView() {
    assertThat(cluster.getInCrowd("/polls/p").status()).isEqualTo(401);
  }

  @Test
  void larkfieldTellsACrowdJustWhatItTellsOneBuyer() {
    cluster.setHeader("User", "ann");
    cluster.put("/shows/s", Map.of("seats", 7));
    cluster.post("/shows/s/holds", Map.of("buyer", "b", "seats", List.of(2, 3)));
    List<String> paths =
        List.of("s", "s/seats/6", "s/seats/7", "s/seats/3", "s/seats/-1", "s/seats/x", "none");
    List<Answer> alone = paths.stream().map(it -> cluster.get("/shows/" + it)).toList();

    assertThat(paths.stream().map(it -> cluster.getInCrowd("/shows/" + it))).isEqualTo(alone);
  }

  @Test
  void larkfieldsViewFollowsSeatsAndTheirHoldersOnEveryPage() {
    cluster.setHeader("User", "ann");
    cluster.put("/shows/s", Map.of("seats", 2050));
    cluster.post("/shows/s/holds", Map.of("buyer", "early", "seats", List.of(0)));
    cluster.getInCrowd("/shows/s");
    cluster.post("/shows/s/holds", Map.of("buyer", "fickle", "seats", List.of(1, 1023)));
    assertThat(cluster.delete("/shows/s/holds/h2").status()).isEqualTo(200);
    cluster.post("/shows/s/holds", Map.of("buyer", "b", "seats", List.of(1023, 1024, 2049)));

    for (String path :
        List.of("", "/seats/0", "/seats/1", "/seats/1023", "/seats/1024", "/seats/2049")) {
      assertThat(cluster.getInCrowd("/shows/s" + path)).isEqualTo(cluster.get("/shows/s" + path));
    }
  }

  @Test
  void aRouteThatCannotBeAnsweredFromAViewIsRefusedWithTheReason() {
    Feed.Reader<Long> reader = (_, _, _) -> Optional.empty();
    Feed<Long, Long> binary = Feed.binary("bits", Long.class, Long.class, _ -> null);
    Feed<Long, Long> namesake = Feed.json("votes", Long.class, Long.class, Long::max);

    assertRefused(
        polls -> polls.post("/b/{id}", (poll, _) -> poll.vote()).fromView(VOTES, reader),
        "must follow a get route");
    assertRefused(polls -> polls.fromView(binary, reader), "Context.view");
    assertRefused(
        polls ->
            polls
                .fromView(VOTES, reader)
                .get("/b/{id}", (_, _) -> Reply.noContent())
                .fromView(namesake, reader),
        "two feeds called votes");
  }

  private static void assertRefused(Consumer<ObjectType<Poll>> routes, String reason) {
    Application application =
        app ->
            routes.accept(app.type("poll", Poll::new).get("/a/{id}", (_, _) -> Reply.noContent()));
    assertThatThrownBy(() -> AppDefinition.of(application, Map.of())).hasMessageContaining(reason);
  }
}
