package dev.holdfast.faults.nemesis;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.load.Show;
import java.time.Duration;
import java.util.List;

/** Plays episodes against one cluster, one after another. */
public final class Nemesis {
  /**
   * What may happen.
   *
   * @param seed decides the faults, though not how the processes' threads interleave with them
   * @param repairGrace how long the cluster waits before it replaces a missing replica
   */
  public record Plan(long seed, List<Episode> episodes, List<Harm> harms, Duration repairGrace) {}

  private static final Duration CALM = Duration.ofMillis(300);

  private final Scene scene;
  private final Dealer dealer;
  private final Ward ward;
  private final Arsenal arsenal;

  public Nemesis(Scene scene, Plan plan) {
    this.scene = scene;
    dealer = new Dealer(plan);
    ward = new Ward(scene.cluster(), scene.workload(), scene.recorder());
    arsenal = new Arsenal(scene, ward, dealer.random());
  }

  /** Returns how many faults have struck. Any thread may ask. */
  public int faults() {
    return arsenal.count();
  }

  /** Plays the plan's next episode, and returns whether the cluster recovered from it. */
  public boolean playNext() {
    return play(dealer.episode());
  }

  public boolean play(Episode episode) {
    Show show =
        episode == Episode.MID_SNAPSHOT
            ? scene.workload().aimAtHotShow()
            : scene.workload().aim(dealer.random());
    Time.sleep(CALM);
    new Plot(scene, arsenal, ward, dealer, show).play(episode);
    return ward.awaitRecovery();
  }
}
