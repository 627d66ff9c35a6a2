package dev.holdfast.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import dev.holdfast.api.Application;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Question;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an object has stored outlives a write that fails, and a jar that knows less. */
class KeepingValuesTest {
  record Item(String sku) {}

  record NotedItem(String sku, long note) {}

  record Names(List<String> names) {}

  private static final Feed<Item, Item> ITEMS =
      Feed.json("items", Item.class, Item.class, (_, next) -> next);

  private final List<Object> answers = new ArrayList<>();

  @RegisterExtension final TestCluster cluster = TestCluster.of(boxes(_ -> () -> ""));

  @Test
  void anAnswerWaitsForAnAskerThatKnowsAllOfIt() {
    cluster.upgradeTo(asking(Item.class));
    run();
    cluster.advance(Duration.ofMinutes(1));
    assertThat(answers).isEmpty();

    cluster.upgradeTo(asking(NotedItem.class));
    cluster.advance(Duration.ofMinutes(1));

    assertThat(answers).containsExactly(new NotedItem("a", 7));
  }

  @Test
  void aRenamedCellDoesNotSeemEmptyAlthoughTheCheckAtStartCannotSeeIt() {
    cluster.upgradeTo(counting(true, "balance"));
    run();

    for (boolean parsesId : List.of(true, false)) {
      cluster.upgradeTo(counting(parsesId, "cents"));
      assertThat(cluster.get("/boxes/a").status()).isEqualTo(503);
      assertThat(cluster.post("/boxes/a" + parsesId, "").body()).isEqualTo("1");
    }

    cluster.upgradeTo(app -> {
      app.retired("box/cents");
      counting(true, "balance", "added").define(app);
    });
    assertThat(run().body()).isEqualTo("2");
    assertThat(cluster.post("/boxes/atrue", "").body()).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"gold, perk", "gold, balance", "balance, gold"})
  void aRenamedCellDoesNotSeemEmptyAlthoughOnlySomeIdsDeclareIt(String before, String after) {
    cluster.upgradeTo(countingIn(before));
    run();

    cluster.upgradeTo(countingIn(after));
    assertThat(run().status()).isEqualTo(503);

    cluster.upgradeTo(countingIn(before));
    assertThat(run().body()).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({"page.revision, edition", "edition, page.revision", "page.recent, edition"})
  void aRenamedCellDoesNotSeemEmptyAlthoughItIsNamedLikeAFeedsPart(String before, String after) {
    cluster.upgradeTo(counting(true, before));
    run();

    cluster.upgradeTo(counting(true, after));

    assertThat(run().status()).isEqualTo(503);
  }

  @Test
  void aFeedThatIsDroppedIsNotTakenForARenamedCell() {
    cluster.upgradeTo(withFeed("balance"));
    run();

    cluster.upgradeTo(counting(true, "balance", "added"));

    assertThat(run().body()).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({"page.revision", "page.recent"})
  void aRenamedCellDoesNotSeemEmptyAlthoughItIsNamedLikeAFeedsPartBesideAFeed(String cell) {
    cluster.upgradeTo(withFeed(cell));
    run();

    cluster.upgradeTo(withFeed("edition"));
    assertThat(run().status()).isEqualTo(503);

    cluster.upgradeTo(withFeed(cell));
    assertThat(run().body()).isEqualTo("2");
  }

  @Test
  void aNewFeedDoesNotTakeOverACellOfItsPartsName() {
    cluster.upgradeTo(counting(true, "items.revision"));
    run();

    cluster.upgradeTo(withFeed("edition"));
    assertThat(run().status()).isEqualTo(503);

    cluster.upgradeTo(app -> {
      app.retired("box/items.revision");
      withFeed("edition").define(app);
    });
    assertThat(run().body()).isEqualTo("1");
  }

  @Test
  void norDoesANewCellReadThePartOfADroppedFeed() {
    cluster.upgradeTo(withFeed("balance"));
    run();

    cluster.upgradeTo(counting(true, "items.revision", "balance"));

    assertThat(run().status()).isEqualTo(503);
  }

  @Test
  void aCellThatWasAddedInPlainSightHoldsUpNoRollback() {
    cluster.upgradeTo(counting(false, "balance"));
    cluster.upgradeTo(counting(false, "added", "balance"));
    run();

    cluster.upgradeTo(counting(false, "balance"));

    assertThat(run().body()).isEqualTo("1");
  }

  @Test
  void aMessageForATypeThatAJarLacksWaitsForOneThatHasIt() {
    var note = new Message<>("shelf", "note", Item.class);
    Application sending =
        boxes(self -> {
          Sender<Item> notes = self.sender(note);
          return () -> {
            notes.send("s", new Item("a"));
            return "";
          };
        });
    cluster.upgradeTo(sending);
    run();
    cluster.advance(Duration.ofSeconds(20));

    cluster.upgradeTo(app -> {
      sending.define(app);
      app.type(
          "shelf",
          self -> {
            self.on(note, answers::add);
            return self;
          });
    });
    cluster.advance(Duration.ofSeconds(20));

    assertThat(answers).containsExactly(new Item("a"));
  }

  @Test
  void aReplacementThatFailsLeavesTheOldValue() {
    var good = new Names(List.of("a"));
    var bad = new Names(Collections.singletonList(null));
    cluster.upgradeTo(
        boxes(self -> {
          Cell<Names> cell = self.cell("cell", Names.class);
          OrderedMap<String, Names> map = self.map("map", String.class, Names.class);
          return () -> {
            cell.replace(good);
            map.replace("key", good);
            assertThatNullPointerException().isThrownBy(() -> cell.replace(bad));
            assertThatNullPointerException().isThrownBy(() -> map.replace("key", bad));
            return List.of(cell.get().isPresent(), map.get("key").isPresent());
          };
        }));

    assertThat(run().body()).isEqualTo("[true,true]");
  }

  @Test
  void versionsGoOnRisingAfterADeletionByAJarThatLacksTheFeed() {
    Application publishing =
        boxes(self -> {
          Publisher<Item> items = self.publisher(ITEMS, Optional::empty);
          return () -> items.publish(new Item("a"));
        });
    cluster.upgradeTo(publishing);
    run();
    run();
    long before = run().as(Long.class);

    cluster.upgradeTo(
        boxes(self ->
            () -> {
              self.delete();
              return "";
            }));
    run();
    cluster.upgradeTo(publishing);

    assertThat(run().as(Long.class)).isGreaterThan(before + 1);
  }

  private <A> Application asking(Class<A> answerType) {
    return boxes(self -> {
      self.on(
          new Question<>("box", "ask", Item.class, NotedItem.class), _ -> new NotedItem("a", 7));
      Sender<Item> asker =
          self.asker(
              "asked",
              new Question<>("box", "ask", Item.class, answerType),
              (_, answer) -> answers.add(answer));
      return () -> {
        asker.send("other", new Item("q"));
        return "";
      };
    });
  }

  /** A box that counts in the first of these cells. */
  private static Application counting(boolean parsesId, String... cells) {
    return app ->
        app.type(
                "box",
                self -> {
                  if (parsesId && !self.id().startsWith("a")) {
                    throw new IllegalArgumentException("not the id of a box");
                  }
                  return Stream.of(cells).map(self::counter).toList().getFirst();
                })
            .get("/boxes/{id}", (count, _) -> Reply.ok(count.get()))
            .post("/boxes/{id}", (count, _) -> Reply.ok(count.next()));
  }

  /** A box with a feed, whose constructor throws at the check at start. */
  private static Application withFeed(String cell) {
    return boxes(self -> {
      if (!self.id().startsWith("a")) {
        throw new IllegalArgumentException("not the id of a box");
      }
      self.publisher(ITEMS, Optional::empty);
      return self.counter(cell)::next;
    });
  }

  /** Only the box that the test uses has this name for its cell. */
  private static Application countingIn(String cell) {
    return boxes(self -> self.counter(self.id().equals("a") ? cell : "balance")::next);
  }

  private Answer run() {
    return cluster.post("/boxes/a", "");
  }

  /** Each box is the one action that its constructor returns. */
  private static Application boxes(Function<Context, Supplier<Object>> constructor) {
    return app -> app.type("box", constructor).post("/boxes/{id}", (box, _) -> Reply.ok(box.get()));
  }
}
