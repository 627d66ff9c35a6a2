package dev.holdfast.runtime.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.app.PageQuery;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Layout.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"127, 1", "0, 200"})
  void anObjectWhoseStateMovesFromAMapToACellDuringAPageIsListed(int rowsBefore, int senders) {
    store("a", Part.CELL, rowsBefore);
    store("b", Part.INBOX, senders);
    store("b", Part.MAP, 1);
    Key map = Part.MAP.of(new ObjectAddress("thing", "b"));
    rig.store.beforeScan =
        () -> {
          if (rig.store.scannedFrom.contains(Layout.OBJECTS.name("thing"))) {
            rig.store.deleteRange(map.bytes(), map.end().bytes());
            store("b", Part.CELL, 1);
          }
        };

    assertThat(listAll()).containsOnlyOnce("b");
  }

  @Test
  void aPageLeapsOverTheStateOfALargeObject() {
    store("a", Part.MAP, 50_000);
    store("b", Part.MAP, 1);

    assertThat(listAll()).containsExactly("a", "b");
    assertThat(rig.store.rowsScanned).isLessThan(200);
  }

  private void store(String id, Part part, int rows) {
    for (int row = 0; row < rows; row++) {
      rig.store.put(part.of(new ObjectAddress("thing", id)).number(row).bytes(), new byte[1]);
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
    var answers = new ArrayList<Response>();
    new Lister(
            new ShardMap(1),
            (question, done) -> {
              Rig.Answer answer = rig.a.send(question);
              done.accept(new Response(answer.status, answer.body.getBytes(UTF_8)));
            },
            answers::add)
        .fill(new PageQuery("thing", 0, id, 1_000));
    return Json.read(answers.getFirst().body(), Page.class);
  }
}
