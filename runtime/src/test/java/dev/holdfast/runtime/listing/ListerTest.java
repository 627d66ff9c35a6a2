package dev.holdfast.runtime.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.app.PageQuery;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Layout.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListerTest {
  private static final int SCANS_PER_PAGE_MAX = 512;

  private final Rig rig = new Rig();
  private int pages;

  record Page(List<String> ids, String next) {}

  @Test
  void noPageDoesMuchWorkHoweverManyObjectsWereDeleted() {
    IntStream.range(0, 100_000).forEach(i -> store("o" + i, Part.LIFE, 1));
    List<String> left = IntStream.range(0, 10).mapToObj(i -> "o" + i * 9_999).toList();
    left.forEach(id -> store(id, Part.MAP, 1));

    assertThat(listAll()).containsExactlyInAnyOrderElementsOf(left);
    assertThat(pages).isBetween(2, 10);
  }

  @Test
  void aPageThatEndsInsideAnObjectsBookkeepingLosesNoObject() {
    List<String> all = IntStream.range(0, 400).mapToObj(i -> "o" + i).toList();
    store("a", Part.CELL, 200);
    for (String id : all) {
      store(id, Part.INBOX, 200);
      store(id, Part.MAP, 200);
    }

    assertThat(listAll()).hasSize(all.size() + 1).containsAll(all);
  }

  @Test
  void objectsOfOtherTypesThatLieBetweenAreLeftOutAndBoundAPagesWork() {
    for (int i = 0; i < 50_000; i++) {
      rig.store.put(
          Layout.qualify(new ObjectAddress("other", "o" + i), Part.MAP.prefix()).bytes(),
          new byte[1]);
    }
    List<String> things = List.of("a", "o1", "z");
    things.forEach(id -> store(id, Part.MAP, 1));

    assertThat(listAll()).containsExactlyInAnyOrderElementsOf(things);
    assertThat(pages).isGreaterThan(1);
  }

  private void store(String id, Part part, int rows) {
    for (int row = 0; row < rows; row++) {
      rig.store.put(
          Layout.qualify(new ObjectAddress("thing", id), part.prefix().number(row)).bytes(),
          new byte[1]);
    }
  }

  private List<String> listAll() {
    var ids = new ArrayList<String>();
    for (String cursor = "0_"; cursor != null; pages++) {
      rig.store.scannedFrom.clear();
      Page page = pageAfter(cursor.substring("0_".length()));
      assertThat(rig.store.scannedFrom.size()).isLessThanOrEqualTo(SCANS_PER_PAGE_MAX);
      ids.addAll(page.ids);
      cursor = page.next;
    }
    return ids;
  }

  private Page pageAfter(String id) {
    ObjectAddress after =
        id.isEmpty() ? null : new ObjectAddress(id.split("~")[0], id.split("~")[1]);
    var answers = new ArrayList<Response>();
    new Lister(
            new ShardMap(1),
            (question, done) -> {
              Rig.Answer answer = rig.a.send(question);
              done.accept(new Response(answer.status, answer.body.getBytes(UTF_8)));
            },
            answers::add)
        .fill(new PageQuery("thing", 0, after, 1_000));
    return Json.read(answers.getFirst().body(), Page.class);
  }
}
