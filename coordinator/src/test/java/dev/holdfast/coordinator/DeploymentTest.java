package dev.holdfast.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.coordinator.Deployment.Stage;
import dev.holdfast.coordinator.Deployment.Trial;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeploymentTest {
  private static final Jar OLD = new Jar("old.jar", "0".repeat(64));
  private static final Jar NEW = new Jar("new.jar", "1".repeat(64));
  private static final Jar OTHER = new Jar("other.jar", "2".repeat(64));
  private static final Run TOLD = new Run("n7", 1);

  private final List<Run> runs =
      new ArrayList<>(IntStream.range(0, 30).mapToObj(it -> new Run("n" + it, 1)).toList());
  private Deployment now = Deployment.NONE.deploy(NEW, OLD, TOLD, reports(0, 0, ""));

  @Test
  void aFewNodesGoFirstAndNoStageIsLeftBeforeItsNodesHaveFinishedIt() {
    assertThat(trial().first()).hasSize(3).startsWith(TOLD);
    for (Stage stage : Stage.values()) {
      assertThat(trial().stage()).isEqualTo(stage);
      assertThat(now.advance(reports(trial().id(), stage.ordinal(), ""))).isEqualTo(now);
      assertThat(now.advance(reports(trial().id() + 1, 4, ""))).isEqualTo(now);
      assertThat(copyOf(now)).isEqualTo(now);
      step();
    }

    assertThat(now.trial()).isNull();
    assertThat(requireNonNull(copyOf(now).settled()).jar()).isEqualTo(NEW);
  }

  @Test
  void anyNodesProblemStopsIt() {
    now = now.advance(reports(trial().id(), 1, "its turns fail"));

    assertThat(now.trial()).isNull();
    assertThat(now.settled()).isNull();
    assertThat(requireNonNull(copyOf(now).stop()).why()).isEqualTo("n0 says: its turns fail");
  }

  @Test
  void aJarThatFailsOnceItRunsSettlesTheOneBeforeAnew() {
    step();
    step();

    now = now.advance(reports(trial().id(), 2, "its turns fail"));

    assertThat(now.settled()).isEqualTo(new Deployment.Settled(now.revision(), OLD, null, false));
    assertThat(requireNonNull(now.stop()).jar()).isEqualTo(NEW);
  }

  @Test
  void soDoesOneWhoseFirstTurnsComeAfterItsTrialAndFail() {
    long id = trial().id();
    finish();

    now = now.failedLate(id, "its turns fail", reports(id, 4, ""));

    assertThat(now.settled()).isEqualTo(new Deployment.Settled(now.revision(), OLD, null, false));
    assertThat(now.stop()).isEqualTo(new Deployment.Stop(id, NEW, "its turns fail", false));
    assertThat(now.failedLate(id, "here too", reports(id, 4, ""))).isEqualTo(now);
  }

  @Test
  void butNotOnceAnyNodeHasSeenItsTurnsSucceed() {
    long id = trial().id();
    finish();

    assertThat(now.failedLate(id, "one object fails", reports(id, JarReport.PROVED, "")))
        .isEqualTo(now);
  }

  @Test
  void aJarThatWasReplacedUnprovedIsJudgedInItsTurn() {
    finish();
    now = now.deploy(OTHER, NEW, TOLD, settledReports(JarReport.JUDGING));
    finish();
    assertThat(requireNonNull(now.rollBack(TOLD, List.of()).trial()).jar()).isEqualTo(NEW);

    now = copyOf(now).failedLate(now.settledId(), "it fails", settledReports(JarReport.JUDGING));
    assertThat(now.isSettledOn(NEW) && now.isBackOnUnproved()).isTrue();

    now = now.failedLate(now.settledId(), "so does this", settledReports(JarReport.JUDGING));
    assertThat(now.isSettledOn(OLD) && !now.isBackOnUnproved()).isTrue();
  }

  @Test
  void whateverWasDeployedWithoutTrafficTheFirstTurnsLeadBackNoFurtherThanTheLastProvedJar() {
    for (int seed = 0; seed < 300; seed++) {
      var dice = new Random(seed);
      now = Deployment.NONE.deploy(OLD, null, TOLD, List.of(report(TOLD, 0, 0, "")));
      finish();
      Jar proved = OLD;
      for (int i = 0; i < 20; i++) {
        Jar jar = new Jar(dice.nextInt(3) == 0 ? "good" : "bad", "%064d".formatted(i + 10));
        Jar before = requireNonNull(now.settled()).jar();
        int stage = before.equals(proved) ? JarReport.PROVED : JarReport.JUDGING;
        now = now.deploy(jar, before, TOLD, settledReports(stage));
        IntStream.range(0, dice.nextInt(3)).forEach(_ -> step());
        if (dice.nextInt(4) == 0) {
          now = now.advance(settledReports(0).stream().map(it -> failing(it, trial())).toList());
        }
        finish();
        now = copyOf(now);
        if (dice.nextInt(4) == 0) {
          while (requireNonNull(now.settled()).jar().name().equals("bad")) {
            now = now.failedLate(now.settledId(), "it fails", settledReports(JarReport.JUDGING));
            boolean isJudged = now.isBackOnUnproved() && now.settledId() == now.revision();
            assertThat(isJudged).as("seed %d", seed).isNotEqualTo(now.isSettledOn(proved));
          }
          Jar rests = requireNonNull(now.settled()).jar();
          assertThat(rests.digest()).isGreaterThanOrEqualTo(proved.digest());
          proved = rests;
        }
      }
    }
  }

  @Test
  void thatLeavesTheJarOfARollbackAsItWas() {
    now = Deployment.NONE.deploy(OLD, OTHER, TOLD, reports(0, 0, ""));
    finish();
    now = now.deploy(NEW, OLD, TOLD, reports(0, 0, ""));
    step();
    step();

    now = now.advance(reports(trial().id(), 2, "its turns fail"));

    assertThat(now.settled()).isEqualTo(new Deployment.Settled(now.revision(), OLD, OTHER, false));
  }

  @Test
  void itSettlesNothingWhileNodesRunAThirdJar() {
    now = Deployment.NONE.deploy(NEW, OTHER, TOLD, reports(0, 0, ""));

    assertThat(now.rollBack(TOLD, reports(0, 0, "")).settled()).isNull();
  }

  @Test
  void itStopsIfAFirstNodeIsLostButNotForAnyOther() {
    runs.removeLast();
    step();
    step();
    assertThat(trial().stage()).isEqualTo(Stage.FIRST);

    runs.set(runs.indexOf(TOLD), new Run(TOLD.node(), 2));
    step();

    assertThat(requireNonNull(now.stop()).why()).contains("n7 was lost");
  }

  @Test
  void aRepeatJoinsItAndAnotherJarMustWait() {
    assertThat(now.deploy(NEW, OLD, TOLD, reports(0, 0, ""))).isEqualTo(now);
    assertThatThrownBy(() -> now.deploy(OTHER, OLD, TOLD, reports(0, 0, "")))
        .hasMessageContaining("new.jar 11111111 is being deployed");
  }

  @Test
  void aRollbackSkipsTheFirstNodesAndNeverGoesBackTwice() {
    finish();

    now = now.rollBack(TOLD, reports(0, 0, ""));
    assertThat(now.rollBack(TOLD, reports(0, 0, ""))).isEqualTo(now);
    assertThat(finish()).containsExactly(Stage.CHECK);

    assertThat(requireNonNull(now.settled()).jar()).isEqualTo(OLD);
    assertThat(now.rollBack(TOLD, reports(0, 0, ""))).isEqualTo(now);
  }

  @Test
  void aRollbackDuringADeployOnlyEndsThatDeploy() {
    finish();
    now = now.deploy(OTHER, NEW, TOLD, reports(0, 0, ""));

    now = now.rollBack(TOLD, reports(0, 0, "")).rollBack(TOLD, reports(0, 0, ""));

    assertThat(now.trial()).isNull();
    assertThat(requireNonNull(now.settled()).jar()).isEqualTo(NEW);
  }

  @Test
  void aRollbackNeedsOneNodeThatLivesAndTakesTheJar() {
    finish();
    now = now.rollBack(TOLD, reports(0, 0, ""));
    long id = trial().id();
    JarReport refusing = report(new Run("n1", 2), id, 0, "its secret is wrong");

    assertThat(now.advance(List.of())).isEqualTo(now);
    assertThat(now.advance(List.of(refusing, report(new Run("n2", 2), 0, 0, "")))).isEqualTo(now);
    now = now.advance(List.of(refusing, report(new Run("n2", 2), id, 1, "")));

    assertThat(requireNonNull(now.settled()).jar()).isEqualTo(OLD);
  }

  @Test
  void oneThatAllNodesRefuseChangesNothingAndMayBeRepeated() {
    finish();
    now = now.rollBack(TOLD, reports(0, 0, ""));

    now = now.advance(reports(trial().id(), 0, "its secret is wrong"));

    assertThat(requireNonNull(now.settled()).jar()).isEqualTo(NEW);
    assertThat(requireNonNull(now.rollBack(TOLD, reports(0, 0, "")).trial()).jar()).isEqualTo(OLD);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRollbackAfterADeployThatStoppedByItselfSaysSo(int steps) {
    now = Deployment.NONE.deploy(OLD, OTHER, TOLD, reports(0, 0, ""));
    finish();
    now = now.deploy(NEW, OLD, TOLD, reports(0, 0, ""));
    IntStream.range(0, steps).forEach(_ -> step());
    now = now.advance(reports(trial().id(), steps, "it fails"));

    assertThatThrownBy(() -> now.rollBack(TOLD, reports(0, 0, "")))
        .hasMessageContaining("new.jar 11111111 has gone back by itself");
  }

  @Test
  void aJarThatAllNodesWereRestartedOnIsTheClustersAndCannotBeRolledBack() {
    finish();
    now = now.rollBack(TOLD, reports(0, 0, ""));
    finish();
    List<String> members = List.of("a", "b");

    now = now.restarted("a", OTHER, now.settledId(), members);
    assertThat(copyOf(now).restarts()).containsOnlyKeys("a");
    assertThat(requireNonNull(now.settled()).jar()).isEqualTo(OLD);
    assertThat(now.restarted("b", OTHER, now.settledId() - 1, members)).isEqualTo(now);
    assertThatThrownBy(() -> now.rollBack(TOLD, List.of())).hasMessageContaining("restarted");

    now = now.restarted("b", OTHER, now.settledId(), members);
    assertThat(now.restarts()).isEmpty();
    assertThat(requireNonNull(now.settled()).jar()).isEqualTo(OTHER);
    assertThatThrownBy(() -> now.rollBack(TOLD, List.of())).hasMessageContaining("no earlier jar");
  }

  @Test
  void aBatchOfTheLargestReportsFitsInOneAnswerOfZooKeeper() {
    String wide = "\u20ac".repeat(20_000);
    var largest =
        new JarReport(
            new Run("n".repeat(255), 1),
            "h".repeat(255),
            65_535,
            Collections.nCopies(16, OLD.digest()),
            new Jar(wide.substring(0, 255), OLD.digest()),
            true,
            1,
            4,
            wide,
            Collections.nCopies(500, wide),
            true);

    assertThat(JarReport.PER_BATCH_MAX * (Znodes.encode(largest::write).length + 100))
        .isLessThan(1 << 20);
  }

  @Test
  void aJarThatIsRefusedLeavesTheRollbackAsItWas() {
    finish();
    now = now.deploy(OTHER, NEW, TOLD, reports(0, 0, ""));
    now = now.advance(reports(trial().id(), 0, "it is refused"));

    assertThat(requireNonNull(now.rollBack(TOLD, reports(0, 0, "")).trial()).jar()).isEqualTo(OLD);
  }

  @Test
  void anOutageInTheFirstCheckSettlesOnNoJarThatNobodyMayHave() {
    now = now.advance(List.of());

    assertThat(now.trial()).isNull();
    assertThat(now.settled()).isNull();
  }

  private List<Stage> finish() {
    var stages = new ArrayList<Stage>();
    while (now.trial() != null) {
      stages.add(trial().stage());
      step();
    }
    return stages;
  }

  private void step() {
    Trial trial = trial();
    now =
        now.advance(
            runs.stream().map(it -> report(it, trial.id(), trial.stagesDueOf(it), "")).toList());
  }

  private Trial trial() {
    return requireNonNull(now.trial());
  }

  private List<JarReport> reports(long deploy, int stagesDone, String problem) {
    return runs.stream().map(it -> report(it, deploy, stagesDone, problem)).toList();
  }

  private static JarReport report(Run run, long deploy, int stagesDone, String problem) {
    return report(run, OLD, deploy, stagesDone, problem);
  }

  private static JarReport report(Run run, Jar runs, long deploy, int stagesDone, String problem) {
    return new JarReport(
        run, "", 0, List.of(), runs, false, deploy, stagesDone, problem, List.of(), false);
  }

  private List<JarReport> settledReports(int stagesDone) {
    Jar jar = requireNonNull(now.settled()).jar();
    return runs.stream().map(it -> report(it, jar, now.settledId(), stagesDone, "")).toList();
  }

  private static JarReport failing(JarReport node, Trial trial) {
    return report(node.self(), node.runs(), trial.id(), 0, "it fails");
  }

  private static Deployment copyOf(Deployment original) {
    var out = new Encoder();
    original.writeWhole(out);
    return Deployment.readWhole(new Decoder(out.toBytes()));
  }
}
