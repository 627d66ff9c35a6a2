package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a turn computes with a replaced load of the application is used. */
class ReloadTest {
  private final Rig rig = new Rig();
  private int runs;

  @Test
  void theFirstTurnAfterAReloadHasANewInstanceAndAllThatWasWritten() {
    rig.log.applies = false;
    advance();
    assertThat(advance()).isEqualTo("[2,2]");

    rig.reload();

    assertThat(advance()).isEqualTo("[1,3]");
  }

  @Test
  void thatInstanceIsKeptThoughTheReloadCountsAsAShortage() {
    advance();
    rig.reload();
    rig.heapShortages++;

    advance();

    assertThat(advance()).isEqualTo("[2,3]");
  }

  @Test
  void aTurnThatAReloadOvertakesIsUndoneAndRunAgain() {
    var request =
        rig.post(
            "x",
            x -> {
              long count = x.count.next();
              reloadInFirstRun();
              return new long[] {runs, count};
            });

    assertThat(rig.a.send(request).body).isEqualTo("[2,1]");
  }

  @Test
  void aFailureOfReplacedCodeIsNotTheAnswer() {
    var request =
        rig.post(
            "x",
            _ -> {
              reloadInFirstRun();
              return 1 / (runs - 1);
            });

    assertThat(rig.a.send(request).status).isEqualTo(200);
  }

  @Test
  void aTimerThatAReloadOvertakesFiresOnceAndKeepsItsPlace() {
    rig.onLine = _ -> reloadInFirstRun();
    rig.turn(
        "x",
        x -> {
          x.timers.set("first", Duration.ofMillis(1));
          x.timers.set("second", Duration.ofMillis(2));
        });

    rig.passMillis(1000);

    assertThat(runs).isEqualTo(3);
    assertThat(rig.diary("x")).containsExactly("first", "second");
  }

  @Test
  void aTurnThatOutlastsEachLoadEndsAllTheSame() {
    rig.turn(
        "x",
        x -> {
          x.fieldInMemory++;
          x.count.next();
          if (++runs < 100) {
            rig.reload();
          }
        });

    assertThat(runs).isEqualTo(3);
    assertThat(advance()).as("a new instance, and one write").isEqualTo("[1,2]");
  }

  @Test
  void aRequestOfFourSecondsIsAnsweredThoughAReloadComesInEachAttempt() {
    assertThat(rig.outsider.send(overtakenInTheMiddleOf(4000)).body).isEqualTo("1");
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void soIsOneOfEight() {
    assertThat(rig.outsider.send(overtakenInTheMiddleOf(8000)).status)
        .as("the known bug is gone")
        .isEqualTo(503);
    Assumptions.abort("known bug: journal/bugs/long-turns-beside-stopped-code.md");
  }

  @ParameterizedTest(name = "deployed: {0}")
  @ValueSource(booleans = {true, false})
  void aTurnThatHangsIsGivenUpAndRunAgainOnlyIfAnotherJarHasTakenOver(boolean isDeployed) {
    int[] runsWhileItHung = {0};
    var request =
        rig.post(
            "x",
            x -> {
              long count = x.count.next();
              if (++runs == 1) {
                rig.passMillis(2000);
                if (isDeployed) {
                  rig.deploy("mended");
                } else {
                  rig.reload();
                }
                rig.passMillis(100);
                runsWhileItHung[0] = runs;
              }
              return count;
            });

    assertThat(rig.a.send(request).body).isEqualTo("1");
    assertThat(runsWhileItHung[0]).isEqualTo(isDeployed ? 2 : 1);
    assertThat(advance()).as("one write").endsWith(",2]");
  }

  private ObjectRequest overtakenInTheMiddleOf(int millis) {
    return rig.post(
        "x",
        x -> {
          rig.passMillis(millis / 2);
          rig.reload();
          rig.passMillis(millis / 2);
          return x.count.next();
        });
  }

  private void reloadInFirstRun() {
    if (++runs == 1) {
      rig.reload();
    }
  }

  /** Returns a count that is kept in a field, and one that is stored. */
  private String advance() {
    return rig.a.send(rig.post("x", x -> new long[] {++x.fieldInMemory, x.count.next()})).body;
  }
}
