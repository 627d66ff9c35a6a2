package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Definition;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/**
 * A cell that has moved and one that was dropped give the same declarations and writes. Only a
 * jar's word tells whether the newer cell has taken the older one's place.
 */
class DroppedCellTest {
  /** It reads its first cell, and writes them all. */
  private record Jar(List<String> cells, Consumer<Definition> word) {}

  private static final String WAITS = "503";
  private static final Jar FIRST = new Jar(List.of("old"), _ -> {});
  private static final Jar BOTH = new Jar(List.of("old", "new"), _ -> {});
  private static final Jar MOVED =
      new Jar(List.of("new"), it -> it.moved("thing/old", "thing/new"));
  private static final Jar DROPPED = new Jar(List.of("new"), it -> it.retired("thing/old"));
  private static final Jar MENDED_FIRST = new Jar(List.of("old"), it -> it.retired("thing/new"));

  /** Earlier releases admitted this one. */
  private static final Jar SILENT = new Jar(List.of("new"), _ -> {});

  private final Rig rig = new Rig();
  private final List<Cell<Long>> declared = new ArrayList<>();
  private String id = "x";

  @Test
  void aJarThatDroppedOneCellAndAddedAnotherCanBeRolledBack() {
    add(100, BOTH);
    add(800, DROPPED);

    assertThat(read(FIRST)).isEqualTo("100");
  }

  @Test
  void aRollbackDoesNotReadACellWhoseValueHasMovedOn() {
    add(100, BOTH);
    add(800, MOVED);

    assertThat(List.of(read(FIRST), read(BOTH), read(MOVED))).containsExactly(WAITS, WAITS, "900");
  }

  @Test
  void aRollbackServesAnObjectThatTheMovingJarOnlyRead() {
    add(100, BOTH);

    assertThat(List.of(read(MOVED), read(BOTH), read(FIRST))).containsOnly("100");
  }

  @Test
  void aCellMayBeDroppedThoughAnOldNodeWroteItLastDuringAnUpgrade() {
    add(100, BOTH);
    add(800, FIRST);

    assertThat(read(DROPPED)).isEqualTo("100");
  }

  @Test
  void anUpgradeDoesNotReadACellThatAnOldNodeLeftBehind() {
    add(100, BOTH);
    add(800, FIRST);
    assertThat(List.of(read(MOVED), read(SILENT))).containsOnly(WAITS);

    add(0, BOTH);

    assertThat(read(MOVED)).isEqualTo("900");
  }

  @Test
  void aRollbackWaitsIfNeitherJarHasSaidWhatBecameOfTheCell() {
    add(100, BOTH);
    add(800, SILENT);

    assertThat(read(FIRST)).isEqualTo(WAITS);
  }

  @Test
  void aCellThatWasClearedNeedsNoCopy() {
    add(100, FIRST);
    assertThat(read(MOVED)).isEqualTo(WAITS);

    turn(FIRST, DroppedCellTest::clear);

    assertThat(read(MOVED)).isEqualTo("0");
  }

  @Test
  void aCellThatWasClearedBeforeItsFirstValueStillNeedsItsCopy() {
    turn(FIRST, DroppedCellTest::clear);
    rig.turn(id, _ -> declared.getFirst().set(100L));

    assertThat(read(MOVED)).isEqualTo(WAITS);
  }

  @Test
  void anUncheckedCellThatAnEarlierReleaseLetAJarDropHoldsUpNothing() {
    // Those releases allowed it only in an object with no empty cell or map.
    rig.turn(
        id,
        x -> {
          x.count.next();
          x.label.set("label");
          x.items.put(1L, "item");
          x.notes.send(id, "a line of the diary");
        });
    add(100, BOTH);
    rig.store.revertToFirstFormat(new ObjectAddress("thing", id));
    rig.isStateChecked = false;

    add(800, SILENT);

    assertThat(read(SILENT)).isEqualTo("900");
  }

  @Test
  void theJarsOfAMoveGiveNoWrongAnswerInAnyOrderAndOneAlwaysServes() {
    var random = new Random(1);
    List<Jar> jars = List.of(FIRST, MENDED_FIRST, BOTH, MOVED, SILENT);
    for (int story = 0; story < 200; story++) {
      id = "x" + story;
      rig.isStateChecked = story % 2 == 0;
      long sum = 0;
      for (int step = 0; step < 6; step++) {
        // The check at start refuses the silent jar, if it can see the cells.
        Jar jar = jars.get(random.nextInt(rig.isStateChecked || sum == 0 ? 4 : 5));
        String answer = tryToAdd(1, jar);
        if (!answer.equals(WAITS)) {
          assertThat(answer).as(id).isEqualTo(Long.toString(++sum));
        }
      }
      assertThat(List.of(read(BOTH), read(MOVED))).as(id).contains(Long.toString(sum));
    }
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aRollbackDoesNotReadACellThatMovedThoughItsJarCalledItRetired() {
    add(100, BOTH);
    add(800, DROPPED);

    expectBug(read(FIRST).equals("100"));
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aWriteThatIsNoCopyDoesNotCountAsOne() {
    add(100, FIRST);
    turn(
        BOTH,
        cells -> {
          cells.getLast().set(1L);
          return 0L;
        });

    expectBug(read(MOVED).equals("1"));
  }

  private static void expectBug(boolean shows) {
    assertThat(shows).as("the known bug still shows").isTrue();
    Assumptions.abort("known bug: journal/bugs/a-rollback-hid-a-rename.md");
  }

  private static long clear(List<Cell<Long>> cells) {
    cells.getFirst().clear();
    return 0;
  }

  private void add(long amount, Jar jar) {
    assertThat(tryToAdd(amount, jar)).isNotEqualTo(WAITS);
  }

  private String tryToAdd(long amount, Jar jar) {
    return turn(
        jar,
        cells -> {
          long sum = cells.getFirst().get().orElse(0L) + amount;
          cells.forEach(cell -> cell.set(sum));
          return sum;
        });
  }

  private String read(Jar jar) {
    return turn(jar, cells -> cells.getFirst().get().orElse(0L));
  }

  /** Runs a turn under a new owner. */
  private String turn(Jar jar, Function<List<Cell<Long>>, Long> script) {
    rig.declarations =
        self -> {
          declared.clear();
          jar.cells.forEach(name -> declared.add(self.cell(name, Long.class)));
        };
    rig.restartWithoutDestination(jar.word);
    Rig.Answer answer = rig.owner().send(rig.post(id, _ -> script.apply(declared)));
    assertThat(answer.status).isIn(200, 503);
    return answer.status == 200 ? answer.body : WAITS;
  }
}
