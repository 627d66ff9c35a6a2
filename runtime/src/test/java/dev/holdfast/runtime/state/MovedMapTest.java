package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Definition;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Only its author knows that all of a map has been copied. */
class MovedMapTest {
  /** It reads its first map, and writes them all. */
  private record Jar(List<String> maps, Consumer<Definition> word) {}

  private static final String WAITS = "503";
  private static final Jar FIRST = new Jar(List.of("old"), _ -> {});
  private static final Jar BOTH = new Jar(List.of("old", "new"), _ -> {});
  private static final Jar MOVED =
      new Jar(List.of("new"), it -> it.moved("thing/old", "thing/new"));
  private static final Jar RETIRED = new Jar(List.of("new"), it -> it.retired("thing/old"));

  private final Rig rig = new Rig();
  private final List<OrderedMap<Integer, String>> declared = new ArrayList<>();

  @Test
  void aMapThatWasCopiedInPartWaitsForTheRest() {
    put(FIRST, 0, 100, "a");
    put(BOTH, 7, 8, "b");
    assertThat(read(MOVED, 99)).isEqualTo(WAITS);

    copy(0, 99);
    assertThat(read(MOVED, 99)).isEqualTo(WAITS);

    copy(99, 100);
    mark("old");
    assertThat(read(MOVED, 99)).isEqualTo("a");
  }

  @Test
  void anEntryThatAnOldNodeChangedIsNotRefreshedByAWriteToAnother() {
    put(BOTH, 0, 100, "a");
    mark("old");
    put(FIRST, 70, 71, "b");
    put(BOTH, 0, 1, "c");
    assertThat(read(MOVED, 70)).isEqualTo(WAITS);

    copy(0, 50);
    rig.turn("x", _ -> copyWithinATurn(50, 100));
    mark("old");
    assertThat(read(MOVED, 70)).isEqualTo("b");
  }

  @Test
  void theNewMapMayShrinkOnceTheMoveHasTakenEffect() {
    put(BOTH, 0, 3, "a");
    mark("old");
    assertThat(read(MOVED, 1)).isEqualTo("a");
    rig.turn("x", _ -> declared.getFirst().remove(0));

    assertThat(read(MOVED, 1)).isEqualTo("a");
  }

  @Test
  void aMapThatReplacesTwoWaitsForBoth() {
    var all = new Jar(List.of("old", "other", "new"), _ -> {});
    var merged =
        new Jar(MOVED.maps, MOVED.word.andThen(it -> it.moved("thing/other", "thing/new")));
    assertThat(read(all, 0)).isEqualTo("missing");
    rig.turn("x", _ -> declared.get(0).put(0, "a"));
    rig.turn("x", _ -> declared.get(1).put(1, "b"));
    rig.turn("x", _ -> declared.get(2).put(0, "a"));
    mark("old");
    assertThat(read(merged, 1)).isEqualTo(WAITS);

    assertThat(read(all, 0)).isEqualTo("a");
    rig.turn("x", _ -> declared.get(2).put(1, "b"));
    mark("other");
    assertThat(read(merged, 1)).isEqualTo("b");
  }

  @Test
  void aLargeMapWaitsForTheRestToo() {
    String large = "a".repeat(1 << 20);
    for (int key = 0; key < 20; key++) {
      put(BOTH, key, key + 1, large);
    }
    rig.turn("x", _ -> declared.getFirst().put(20, "not copied"));

    assertThat(read(MOVED, 20)).isEqualTo(WAITS);

    copy(20, 21);
    mark("old");
    assertThat(read(MOVED, 20)).isEqualTo("not copied");
  }

  @Test
  void aMapThatHasOnlyPartOfACellWaitsToo() {
    var cells = new ArrayList<Cell<String>>();
    rig.declarations =
        self -> {
          cells.add(self.cell("old", String.class));
          declared.add(self.map("new", Integer.class, String.class));
        };
    rig.restartWithoutDestination(_ -> {});
    rig.turn("x", _ -> cells.getLast().set("a,b"));
    rig.turn("x", _ -> declared.getLast().put(0, "a"));

    assertThat(read(MOVED, 1)).isEqualTo(WAITS);
  }

  @Test
  void aCopyThatDrainsItsSourceWaitsForItsMark() {
    put(FIRST, 0, 2, "a");
    copy(0, 1);
    rig.turn("x", _ -> declared.getFirst().remove(0));
    assertThat(read(MOVED, 1)).isEqualTo(WAITS);

    copy(1, 2);
    mark("old");
    assertThat(read(MOVED, 1)).isEqualTo("a");
  }

  @Test
  void aMarkedCopyMayBeEmpty() {
    put(FIRST, 0, 2, "a");
    copy(0, 0);
    mark("old");

    assertThat(read(MOVED, 1)).isEqualTo("missing");
  }

  @Test
  void aWholeCopyWithNoMarkIsReadOnceItsSourceIsRetired() {
    put(BOTH, 0, 2, "a");
    assertThat(read(MOVED, 1)).isEqualTo(WAITS);

    assertThat(read(RETIRED, 1)).isEqualTo("a");
  }

  @Test
  void aWriteByAJarThatRetiredTheSourceIsNoMark() {
    put(FIRST, 0, 2, "a");
    put(RETIRED, 0, 1, "a");

    assertThat(read(MOVED, 1)).isEqualTo(WAITS);
  }

  @Test
  void aMapThatMovesTwiceNeedsOneMarkEachTime() {
    var both = new Jar(List.of("new", "newest"), MOVED.word);
    var last =
        new Jar(
            List.of("newest"),
            it ->
                List.of("thing/old", "thing/new").forEach(from -> it.moved(from, "thing/newest")));
    put(BOTH, 0, 2, "a");
    mark("old");
    assertThat(turn(both, _ -> copyWithinATurn(0, 2))).isEqualTo("done");
    assertThat(read(last, 1)).isEqualTo(WAITS);

    assertThat(read(both, 1)).isEqualTo("a");
    mark("new");
    assertThat(read(last, 1)).isEqualTo("a");
  }

  @Test
  void aMarkIsUndoneWithItsTurn() {
    put(BOTH, 0, 2, "a");
    Rig.Answer failed =
        rig.owner()
            .send(
                rig.post(
                    "x",
                    _ -> {
                      declared.getLast().markCopiedFrom("old");
                      throw new IllegalStateException("the copy failed");
                    }));
    assertThat(failed.status).isEqualTo(500);
    rig.turn("x", _ -> declared.getLast().put(2, "a"));

    assertThat(read(MOVED, 1)).isEqualTo(WAITS);
  }

  @Test
  void aMarkMustNameAnotherCellOrMapOfItsObject() {
    put(BOTH, 0, 1, "a");

    for (String source : List.of("new", "odl", "thing/old")) {
      rig.turn(
          "x",
          _ ->
              assertThatThrownBy(() -> declared.getLast().markCopiedFrom(source))
                  .hasMessageContaining("name another cell or map"));
    }
  }

  private void mark(String source) {
    rig.turn("x", _ -> declared.getLast().markCopiedFrom(source));
  }

  private void put(Jar jar, int from, int to, String value) {
    String answer =
        turn(
            jar,
            maps -> {
              for (int key = from; key < to; key++) {
                for (var map : maps) {
                  map.put(key, value);
                }
              }
              return "done";
            });
    assertThat(answer).isEqualTo("done");
  }

  private void copy(int from, int to) {
    assertThat(turn(BOTH, _ -> copyWithinATurn(from, to))).isEqualTo("done");
  }

  private String copyWithinATurn(int from, int to) {
    for (int key = from; key < to; key++) {
      declared.getLast().put(key, declared.getFirst().get(key).orElseThrow());
    }
    return "done";
  }

  private String read(Jar jar, int key) {
    return turn(jar, maps -> maps.getFirst().get(key).orElse("missing"));
  }

  /** Runs a turn under a new owner. */
  private String turn(Jar jar, Function<List<OrderedMap<Integer, String>>, String> script) {
    rig.declarations =
        self -> {
          declared.clear();
          jar.maps.forEach(name -> declared.add(self.map(name, Integer.class, String.class)));
        };
    rig.restartWithoutDestination(jar.word);
    Rig.Answer answer = rig.owner().send(rig.post("x", _ -> script.apply(declared)));
    assertThat(answer.status).isIn(200, 503);
    return answer.status == 200 ? answer.body.replace("\"", "") : WAITS;
  }
}
