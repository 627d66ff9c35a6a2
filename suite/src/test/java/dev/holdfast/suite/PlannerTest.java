package dev.holdfast.suite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final MavenModule MODULE =
      new MavenModule("m", Path.of("m"), List.of(), List.of("p.NewIT", "p.NewTest", "p.LongIT"));
  private static final Costs COSTS = new Costs(List.of("300 2 all LongIT", "1 2 quick LongIT#one"));

  @Test
  void everyTestAndCheckIsPlannedOnceAndTheLongestFirst() {
    assertThat(plan("--all"))
        .containsExactly("p.LongIT!one", "p.NewIT", "lint", "p.NewTest", "p.LongIT#one");
  }

  @Test
  void theQuickRunHasTheUnitTestsAndWhatIsListedAsQuick() {
    assertThat(plan()).containsExactly("p.NewTest", "p.LongIT#one");
  }

  @Test
  void aNameSelectsAModuleClassMethodOrCheck() {
    assertThat(plan("m/", "--all")).hasSize(4).doesNotContain("lint");
    assertThat(plan("LongIT")).containsExactly("p.LongIT!one", "p.LongIT#one");
    assertThat(plan("NewIT#two", "lint")).containsExactly("p.NewIT#two", "lint");
  }

  @Test
  void aMisspeltNameOrOptionIsRefused() {
    assertThatThrownBy(() -> plan("NewTest", "NoTest")).hasMessageEndingWith("called NoTest");
    assertThatThrownBy(() -> plan("-pl")).hasMessageContaining("no option -pl");
  }

  @Test
  void theTwoPartsOfADividedClassHoldEachOfItsTestsOnce() {
    Selection part = Selection.parse("p.LongIT#one");
    Selection rest = Selection.parse("p.LongIT!one");
    for (String type : List.of("p.LongIT", "p.LongIT$Nested")) {
      for (String method : List.of("one", "other")) {
        assertThat(rest.excludes(type, method)).isEqualTo(method.equals("one"));
        assertThat(part.excludes(type, method)).isNotEqualTo(method.equals("one"));
      }
    }
    assertThat(rest.excludes("p.LongITCase", "one")).isFalse();
  }

  private static List<String> plan(String... arguments) {
    var planner = new Planner(Request.parse(List.of(arguments)), COSTS, List.of());
    planner.addTests(MODULE);
    planner.addCheck(Path.of("."), Path.of("lint"));
    return planner.jobs().stream().map(job -> job.command().getLast()).toList();
  }
}
