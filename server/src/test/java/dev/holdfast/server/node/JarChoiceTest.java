package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.coordinator.JarReport;
import dev.holdfast.server.disk.DeploymentFile.Note;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class JarChoiceTest {
  private static final Jar OWN = jar("1");
  private static final Jar DEPLOYED = jar("2");
  private static final Jar LATER = jar("3");
  private static final Note AFTER_A_DEPLOY = new Note(settled(5, DEPLOYED), OWN.digest(), false);

  @Test
  void aChangedOwnJarWinsUntilTheNextDeploy() {
    Note restarted = start(AFTER_A_DEPLOY, settled(5, DEPLOYED), LATER);
    assertThat(home(restarted, LATER)).isEqualTo(LATER);
    assertThat(home(start(restarted, settled(5, DEPLOYED), LATER), LATER)).isEqualTo(LATER);

    assertThat(home(start(restarted, settled(9, OWN), LATER), LATER)).isEqualTo(OWN);
  }

  @Test
  void aDeployedJarThatWasCopiedOverTheOwnOneDoesNotOutliveTheNextDeploy() {
    Note later = choice(OWN).after(AFTER_A_DEPLOY, settled(9, LATER), DEPLOYED::digest);

    assertThat(home(start(later, settled(9, LATER), DEPLOYED), DEPLOYED)).isEqualTo(LATER);
  }

  @Test
  void aNodeThatMissedADeployTakesItThoughItsOwnJarChangedMeanwhile() {
    assertThat(home(start(AFTER_A_DEPLOY, settled(9, DEPLOYED), LATER), LATER)).isEqualTo(DEPLOYED);
  }

  @Test
  void aCoordinatorThatHasForgottenTheDeployChangesNothing() {
    assertThat(home(start(AFTER_A_DEPLOY, Deployment.NONE, OWN), OWN)).isEqualTo(DEPLOYED);
  }

  @Test
  void anEmptyNodeTakesTheDeployedJarUnlessOthersWereRestartedOnItsOwn() {
    var run = new Deployment.Run("n1", 1);
    var restarted = new JarReport(run, "", 0, List.of(), LATER, true, 5, 0, "", List.of(), false);
    var cluster = new Survey(settled(5, DEPLOYED), List.of(restarted), List.of());

    assertThat(home(choice(OWN).atStart(Optional.empty(), cluster, 11), OWN)).isEqualTo(DEPLOYED);
    assertThat(home(choice(LATER).atStart(Optional.empty(), cluster, 11), LATER)).isEqualTo(LATER);
  }

  @Test
  void anEmptiedNodeKeepsTheJarThatItWasRestartedOnThoughNoOtherNodeRuns() {
    Deployment record = settled(5, DEPLOYED).restarted("n3", LATER, 5, List.of("n2", "n3"));

    Note note =
        choice(LATER).atStart(Optional.empty(), new Survey(record, List.of(), List.of()), 12);

    assertThat(home(note, LATER)).isEqualTo(LATER);
  }

  private static Note start(Note stored, Deployment held, Jar own) {
    return choice(own).atStart(Optional.of(stored), new Survey(held, List.of(), List.of()), 12);
  }

  private static Jar home(Note note, Jar own) {
    return choice(own).home(note);
  }

  private static JarChoice choice(Jar own) {
    return new JarChoice("n3", own);
  }

  private static Deployment settled(long id, Jar jar) {
    return new Deployment(
        id + 4, new Deployment.Settled(id, jar, null, false), null, null, Map.of(), null);
  }

  private static Jar jar(String digit) {
    return new Jar("app.jar", digit.repeat(64));
  }
}
