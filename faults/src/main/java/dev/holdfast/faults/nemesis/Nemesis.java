package dev.holdfast.faults.nemesis;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.history.Event.RollingBack;
import dev.holdfast.faults.history.Event.Upgraded;
import dev.holdfast.faults.load.Load.Target;
import dev.holdfast.faults.load.Rush;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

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
  private static final Duration BALANCING_LIMIT = Duration.ofSeconds(10);
  private static final Duration UPGRADE_DWELL = Duration.ofSeconds(1);

  private final Scene scene;
  private final Dealer dealer;
  private final Ward ward;
  private final Arsenal arsenal;

  public Nemesis(Scene scene, Plan plan) {
    this.scene = scene;
    dealer = new Dealer(plan);
    ward = new Ward(scene.cluster(), scene.load(), scene.recorder());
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

  /** Plays each of the plan's closing episodes, and returns whether the cluster recovered. */
  public boolean playClosing() {
    return dealer.closingEpisodes().stream().allMatch(this::play);
  }

  public boolean play(Episode episode) {
    switch (episode) {
      case OVERDUE -> duringRush(RushPlot::overdue);
      case STALLED_RECEIVER -> duringRush(RushPlot::stalledReceiver);
      default -> strike(episode);
    }
    return ward.awaitRecovery();
  }

  private void strike(Episode episode) {
    Target target =
        episode == Episode.MID_SNAPSHOT
            ? scene.load().aimAtHottest()
            : scene.load().aim(dealer.random());
    Time.sleep(CALM);
    new Plot(scene, arsenal, ward, dealer, target).play(episode);
  }

  /** An application that has no rush gets a plain fault instead. */
  private void duringRush(Consumer<RushPlot> story) {
    Optional<Rush> opened = scene.load().openRush();
    if (opened.isEmpty()) {
      strike(Episode.ALONE);
      return;
    }
    try (Rush rush = opened.get()) {
      story.accept(new RushPlot(scene.cluster(), arsenal, ward, dealer, rush));
    }
  }

  /**
   * Restarts a node on another jar, and returns whether the cluster recovered. While other nodes
   * still run the old jar, the upgraded one then fails, so that the old code takes over objects
   * that the new code has written.
   */
  public boolean upgrade(Node node, Path jar) {
    arsenal.begin("upgrade of " + node);
    return changeJar(node, jar, () -> scene.recorder().note(new Upgraded(Time.now())));
  }

  /** Takes every node back to the first jar in the same way, and returns whether all recovered. */
  public boolean rollBack(Path jar) {
    scene.recorder().note(new RollingBack(Time.now()));
    return scene.cluster().nodes().stream()
        .allMatch(node -> {
          arsenal.begin("rollback of " + node);
          return changeJar(node, jar, () -> {});
        });
  }

  private boolean changeJar(Node node, Path jar, Runnable ifLast) {
    try (var _ = arsenal.inflict(dealer.oneOf(Harm.TERMINATE, Harm.KILL), node)) {
      node.setApplication(jar);
    }
    if (scene.cluster().nodes().stream().allMatch(it -> it.hasApplication(jar))) {
      ifLast.run();
      boolean recovered = ward.awaitRecovery();
      Time.sleep(UPGRADE_DWELL);
      return recovered;
    }
    if (!ward.awaitRecovery()) {
      return false;
    }
    // The number of draws depends on timing, so they must not come from the plan's seed.
    Time.await(
        BALANCING_LIMIT,
        () -> {
          Target target = scene.load().aim(ThreadLocalRandom.current());
          return scene.cluster().placement(target.type(), target.name()).owner() == node;
        });
    Time.sleep(UPGRADE_DWELL);
    try (var _ = arsenal.inflict(dealer.oneOf(Harm.KILL, Harm.PARTITION), node)) {
      Time.sleep(UPGRADE_DWELL.multipliedBy(2));
    }
    return ward.awaitRecovery();
  }
}
