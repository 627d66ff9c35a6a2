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

/** The short form of {@code ./holdfast check --applications forums}, for two cores. */
class ForumsIT {
  @Test
  void noPromiseIsBrokenWhileOwnersArePausedAndKilled() {
    var plan =
        new Nemesis.Plan(
            1, List.of(Episode.ZOMBIE), List.of(Harm.KILL, Harm.TERMINATE), Duration.ofSeconds(30));
    try (var rig =
        new Rig(
            Cluster.checkout(),
            Site.freshFolder("forums").getParent(),
            List.of("--nodes=3", Site.NO_REHEARSAL),
            new Application.Forums(),
            plan)) {
      boolean recovered = rig.nemesis().playNext();

      Report report = rig.finish();

      assertThat(report.broken()).as(report.text()).isEmpty();
      assertThat(recovered).isTrue();
    }
  }
}
