package dev.holdfast.faults.it;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Application;
import dev.holdfast.faults.Rig;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Shim;
import dev.holdfast.faults.load.Workload;
import dev.holdfast.faults.nemesis.Episode;
import dev.holdfast.faults.nemesis.Harm;
import dev.holdfast.faults.nemesis.Nemesis;
import dev.holdfast.faults.report.Report;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The short form of {@code ./holdfast check}, at a load that two cores can carry. */
class UnderLoadIT {
  private static final Workload.Size LOAD = new Workload.Size(300, 35, 6, 5000, 2);
  private static final Duration REPAIR_GRACE = Duration.ofSeconds(30);

  @Test
  void paymentsPushesTicketsAndTimersHoldAcrossKillsAndPausesOfTheOwner() {
    // With only signals in the plan, each of these kills or pauses the show's owner.
    List<Episode> episodes =
        List.of(
            Episode.ZOMBIE,
            Episode.PROVIDER,
            Episode.MID_TAKEOVER,
            Episode.ZOMBIE,
            Episode.PROVIDER);

    play("owner-faults", episodes, List.of(Harm.KILL));
  }

  @Test
  void noPromiseIsBrokenByAMixOfFaults() {
    List<Harm> harms =
        Stream.of(Harm.values())
            .filter(harm -> harm != Harm.LONG_PAUSE && (Shim.isAvailable() || !harm.needsShim()))
            .toList();

    play(
        "mixed-faults",
        List.of(
            Episode.ZOMBIE,
            Episode.OVERLAP,
            Episode.NO_MAJORITY,
            Episode.MID_SNAPSHOT,
            Episode.AMNESIA,
            Episode.BLACKOUT),
        harms);
  }

  private static void play(String name, List<Episode> episodes, List<Harm> harms) {
    var plan = new Nemesis.Plan(1, episodes, harms, REPAIR_GRACE);
    try (var rig =
        new Rig(
            Cluster.checkout(),
            Site.freshFolder(name).getParent(),
            List.of("--nodes=3", Site.NO_REHEARSAL),
            new Application.Larkfield(LOAD),
            plan)) {
      for (Episode episode : episodes) {
        if (!rig.nemesis().play(episode)) {
          break;
        }
      }
      Report report = rig.finish();

      assertThat(report.broken()).as(report.text()).isEmpty();
      assertThat(report.faults()).isGreaterThanOrEqualTo(episodes.size());
    }
  }
}
