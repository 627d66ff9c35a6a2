package dev.holdfast.simulator.faults;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which faults strike, where, and when. Some come at random. Others lie in wait for a
 * moment that lasts a millisecond, such as the middle of a takeover, which random ones would rarely
 * hit.
 */
public final class Storm {
  private static final List<Moment> TARGETS =
      List.of(
          Moment.OWNER_DOUBTED,
          Moment.CLAIM,
          Moment.CLAIM,
          Moment.TAKEOVER,
          Moment.TAKEOVER,
          Moment.HANDOVER,
          Moment.ENTRY_WRITTEN,
          Moment.TAIL_TRUNCATED,
          Moment.RESTART,
          Moment.TRUST_REGAINED,
          Moment.CHECKPOINT,
          Moment.ARCHIVE_READ,
          Moment.SNAPSHOT_READ,
          Moment.SNAPSHOT_STAGED,
          Moment.SNAPSHOT_INSTALLED,
          Moment.CHANGE_PLANNED,
          Moment.CHANGE_JOINT,
          Moment.CHANGE_SETTLED,
          Moment.NEW_DISK_SEATED,
          Moment.REPLICA_DROPPED,
          Moment.PROMISES_ASKED,
          Moment.COORDINATOR_REBUILT);

  private final Cluster cluster;
  private final Dice dice;
  private final Saboteur saboteur;
  private List<Fault> faults;
  private final long gapNanos;
  private final long longestNanos;
  private final double aim;
  private final List<Moment> ambushes = new ArrayList<>();
  private final List<Runnable> unended = new ArrayList<>();
  private boolean raging;

  public Storm(Cluster cluster, Provider provider, Clocks clocks, Dice dice) {
    this.cluster = cluster;
    this.dice = dice;
    saboteur = new Saboteur(cluster, provider, clocks, dice.fork());
    List<Fault> all = List.of(Fault.values());
    faults = dice.shuffled(all).subList(0, (int) dice.scaled(2, all.size() + 1));
    gapNanos = dice.scaled(millis(150), millis(1200));
    longestNanos = gapNanos * dice.between(2, 8);
    aim = dice.pick(List.of(0.0, 0.5, 1.0));
    cluster.story().onMoment(this::spring);
  }

  /** Has only these strike, whichever were drawn. */
  public void keepTo(List<Fault> some) {
    faults = some;
  }

  public void begin() {
    cluster.story().tell("storm", () -> "begins, with " + faults);
    raging = true;
    strikeLater();
    if (faults.contains(Fault.OLD_DISK)) {
      backUp();
    }
  }

  /** Ends every fault. */
  public void end() {
    cluster.story().tell("storm", () -> "ends");
    raging = false;
    List.copyOf(unended).forEach(Runnable::run);
  }

  private void strikeLater() {
    whileRaging(
        dice.between(0, 2 * gapNanos),
        () -> {
          strike(null);
          if (dice.chance(aim)) {
            ambushes.add(dice.pick(TARGETS));
          }
          strikeLater();
        });
  }

  private void spring(Moment moment, NodeId where) {
    if (raging && ambushes.remove(moment)) {
      whileRaging(
          dice.scaled(
              micros(5), 8 * (cluster.layout().latencyNanos() + cluster.layout().syncNanos())),
          () -> {
            cluster.story().count(Moment.AIMED_FAULT);
            strike(dice.chance(0.6) ? cluster.machine(where) : null);
            // The deepest bugs need one owner after another to be stopped at the same place.
            if (dice.chance(0.5)) {
              ambushes.add(moment);
            }
          });
    }
  }

  private void strike(@Nullable Machine chosen) {
    Fault fault = dice.pick(faults);
    Machine victim = chosen != null ? chosen : drawVictim();
    cluster.story().count(Moment.FAULT);
    cluster.story().tell("storm", () -> fault + " at " + victim);
    Runnable mend = saboteur.inflict(fault, victim);
    var ending =
        new Runnable() {
          @Override
          public void run() {
            if (unended.remove(this)) {
              cluster.story().tell("storm", () -> fault + " at " + victim + " ends");
              mend.run();
            }
          }
        };
    unended.add(ending);
    long duration =
        dice.chance(0.3) ? dice.scaled(millis(1), longestNanos) : dice.between(0, longestNanos);
    whileRaging(duration, ending);
  }

  private Machine drawVictim() {
    Machine any = dice.pick(cluster.machines());
    int shard = dice.below(cluster.layout().shards());
    return dice.chance(0.4) ? cluster.candidateOf(shard).orElse(any) : any;
  }

  private void backUp() {
    saboteur.backUp(dice.pick(cluster.machines()));
    whileRaging(dice.scaled(millis(20), seconds(1)), this::backUp);
  }

  private void whileRaging(long delay, Runnable step) {
    cluster
        .scheduler()
        .after(
            delay,
            () -> {
              if (raging) {
                step.run();
              }
            });
  }
}
