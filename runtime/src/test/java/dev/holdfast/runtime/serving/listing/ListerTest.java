package dev.holdfast.runtime.serving.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Feed;
import dev.holdfast.json.Json;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.app.PageQuery;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListerTest {
  private final Rig rig = new Rig();
  private int pages;

  record Page(List<String> ids, String next) {}

  @Test
  void pagesListEachObjectOnceAndReadOneRowForEach() {
    List<String> all = IntStream.range(0, 2_500).mapToObj(i -> "o" + i).toList();
    all.forEach(id -> rig.turn(id, it -> it.items.put(it.count.next(), "item")));
    rig.store.rowsScanned = 0;

    assertThat(listAll()).hasSameSizeAs(all).hasSameElementsAs(all);
    assertThat(pages).isEqualTo(3);
    assertThat(rig.store.rowsScanned).isEqualTo(all.size());
  }

  @Test
  void deletedObjectsCostAListingNothing() {
    for (int i = 0; i < 100; i++) {
      rig.turn("o" + i, it -> it.count.next());
      rig.turn("o" + i, it -> it.timers.set("later", Duration.ofHours(1)));
      rig.turn("o" + i, it -> it.self.delete());
    }
    rig.turn("o7", it -> it.count.next());
    rig.store.rowsScanned = 0;

    assertThat(listAll()).containsExactly("o7");
    assertThat(rig.store.rowsScanned).isOne();
  }

  @Test
  void anObjectIsListedUntilTheLastOfItsStateIsRemoved() {
    rig.turn("a", it -> it.items.put(1L, "item"));
    rig.turn(
        "a",
        it -> {
          it.items.remove(1L);
          it.label.set("moved");
        });
    assertThat(listAll()).containsExactly("a");

    rig.takeOver(rig.b);
    rig.turn("a", it -> it.label.clear());
    assertThat(listAll()).isEmpty();
  }

  @Test
  void anObjectThatHasOnlyATimerIsListedUntilThatIsCancelled() {
    rig.turn("a", it -> it.timers.set("later", Duration.ofHours(1)));
    assertThat(listAll()).containsExactly("a");

    rig.takeOver(rig.b);
    rig.turn("a", it -> it.timers.cancel("later"));
    assertThat(listAll()).isEmpty();
  }

  @Test
  void anObjectWhoseFirstWriteWasUndoneIsListedAfterItsNext() {
    rig.turn("a", it -> it.label.set(it.items.get(it.count.next()).orElseThrow()));
    assertThat(listAll()).isEmpty();

    rig.turn("a", it -> it.count.next());
    assertThat(listAll()).containsExactly("a");
  }

  @Test
  void aDeletedObjectGoesHoweverManyTimersItHad() {
    rig.turn(
        "a",
        it -> IntStream.range(0, 40).forEach(i -> it.timers.set("t" + i, Duration.ofHours(1))));

    rig.turn("a", it -> it.self.delete());

    assertThat(listAll()).isEmpty();
  }

  @Test
  void whatAFeedKeepsForItselfListsNoObject() {
    declareAFeed();
    rig.turn("never-made", it -> it.items.remove(1L));
    rig.turn("a", it -> it.items.put(1L, "item"));
    assertThat(listAll()).containsExactly("a");

    rig.turn("a", it -> it.items.remove(1L));
    assertThat(listAll()).isEmpty();

    rig.takeOver(rig.b);
    rig.turn("a", it -> it.items.put(1L, "item"));
    assertThat(listAll()).containsExactly("a");
  }

  @Test
  void aRowThatAnEarlierFormatNeededGoesWhenItsEmptyObjectIsNextWritten() {
    declareAFeed();
    rig.format = 6;
    rig.turn("a", it -> it.items.remove(1L));
    assertThat(listAll()).containsExactly("a");

    rig.format = 7;
    rig.takeOver(rig.b);
    rig.turn("a", it -> it.items.remove(1L));

    assertThat(listAll()).isEmpty();
  }

  private void declareAFeed() {
    var feed = Feed.json("news", Long.class, Long.class, Long::sum);
    rig.declarations = self -> self.publisher(feed, Optional::empty);
  }

  private List<String> listAll() {
    var ids = new ArrayList<String>();
    for (String cursor = "0_"; cursor != null; pages++) {
      Page page = pageAfter(cursor.substring("0_".length()));
      ids.addAll(page.ids);
      cursor = page.next;
    }
    return ids;
  }

  private Page pageAfter(String id) {
    var answers = new ArrayList<Response>();
    new Lister(
            new Clerks(new ShardMap(1)),
            (question, done) -> {
              Rig.Answer answer = rig.owner().send(question);
              done.accept(new Response(answer.status, answer.body.getBytes(UTF_8)));
            },
            answers::add)
        .fill(new PageQuery("thing", 0, id, 1_000));
    return Json.read(answers.getFirst().body(), Page.class);
  }
}
