package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Counter;
import dev.holdfast.runtime.rig.Rig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/**
 * Each story is told twice, with the same declarations and writes. Only the author knows whether
 * the newer cell has taken the older one's place, and so whether a read is right.
 */
class DroppedCellTest {
  private final Rig rig = new Rig();

  @Test
  void aJarThatDroppedOneCellAndAddedAnotherCanBeRolledBack() {
    assertThat(afterARollback("visits", "cents")).isEqualTo("100");
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aRollbackDoesNotReadACellWhoseValueHasMovedOn() {
    assertThat(afterARollback("amount", "cents")).as("the known bug is gone").isEqualTo("100");
    Assumptions.abort("known bug: journal/bugs/a-rollback-hid-a-rename.md");
  }

  @Test
  void aCellMayBeDroppedThoughAnOldNodeWroteItLastDuringAnUpgrade() {
    assertThat(afterAnOldNodeWrote("visits", "cents")).isEqualTo("100");
  }

  /** Expected to fail, like the other. */
  @Test
  void anUpgradeDoesNotReadACellThatAnOldNodeLeftBehind() {
    assertThat(afterAnOldNodeWrote("amount", "cents")).as("the known bug is gone").isEqualTo("100");
    Assumptions.abort("known bug: journal/bugs/a-rollback-hid-a-rename.md");
  }

  private String afterARollback(String older, String newer) {
    add(100, List.of(older, newer));
    add(800, List.of(newer));
    return read(older);
  }

  private String afterAnOldNodeWrote(String older, String newer) {
    add(100, List.of(older, newer));
    add(800, List.of(older));
    return read(newer);
  }

  private void add(long amount, List<String> cells) {
    var answer = turn(cells, all -> cells.stream().mapToLong(it -> all.get(it).add(amount)).sum());
    assertThat(answer.status).isEqualTo(200);
  }

  private String read(String cell) {
    return turn(List.of(cell), all -> all.get(cell).get()).body;
  }

  /** Runs a turn under a new owner, whose jar has these cells. */
  private Rig.Answer turn(List<String> cells, Function<Map<String, Counter>, Object> script) {
    var declared = new HashMap<String, Counter>();
    rig.declarations = self -> cells.forEach(name -> declared.put(name, self.counter(name)));
    rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    return rig.outsider.send(rig.post("x", _ -> script.apply(declared)));
  }
}
