package dev.holdfast.faults.it;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Application;
import dev.holdfast.faults.Rig;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.nemesis.Episode;
import dev.holdfast.faults.nemesis.Harm;
import dev.holdfast.faults.nemesis.Nemesis;
import dev.holdfast.faults.report.Report;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The short form of {@code ./holdfast check --applications notebooks}, for two cores. */
class NotebooksIT {
  @Test
  void noPromiseIsBrokenByAnUpgradeDuringWhichOwnersArePausedAndKilled() {
    var plan =
        new Nemesis.Plan(
            1, List.of(Episode.ZOMBIE), List.of(Harm.KILL, Harm.TERMINATE), Duration.ofSeconds(30));
    try (var rig =
        new Rig(
            Cluster.checkout(),
            Site.freshFolder("notebooks").getParent(),
            List.of("--nodes=3", Site.NO_REHEARSAL),
            new Application.Notebooks(150, true),
            plan)) {
      boolean recovered = rig.upgrade(0.5) && rig.nemesis().playNext() && rig.upgrade(1);
      Report report = rig.finish();

      assertThat(report.broken()).as(report.text()).isEmpty();
      assertThat(recovered).isTrue();
    }
  }

  @Test
  void noPromiseIsBrokenWhenEveryNodeIsRolledBackAndUpgradedAgain() {
    var notebooks = new Application.Notebooks(150, true);
    var plan =
        new Nemesis.Plan(
            1, List.of(Episode.ZOMBIE), List.of(Harm.KILL, Harm.TERMINATE), Duration.ofSeconds(30));
    try (var rig =
        new Rig(
            Cluster.checkout(),
            Site.freshFolder("notebooks-back").getParent(),
            List.of("--nodes=3", Site.NO_REHEARSAL),
            notebooks,
            plan)) {
      boolean recovered = rig.upgrade(1) && rig.rollBackTo(notebooks.firstJar()) && rig.upgrade(1);
      Report report = rig.finish();

      assertThat(report.broken()).as(report.text()).isEmpty();
      assertThat(recovered).isTrue();
    }
  }
}
