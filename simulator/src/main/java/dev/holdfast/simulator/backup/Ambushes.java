package dev.holdfast.simulator.backup;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.simulator.backup.FakeSite.Trouble;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.users.Correspondents;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Machine;

/**
 * Faults that must come in a certain order to hurt a backup, which a storm's seldom do. Each lets
 * time pass, and runs {@code look} where a restore is most likely to be wrong.
 */
public record Ambushes(
    Cluster cluster, FakeSite site, Correspondents clients, Dice dice, Runnable look) {

  /**
   * An owner with nothing to commit is paused, and reaches the place before its successors do. A
   * busy one would be held back by its own entries.
   */
  public void deposeAnIdleOwner() {
    clients.leave();
    pass(millis(100), seconds(2));
    Machine owner =
        cluster
            .candidateOf(dice.below(cluster.layout().shards()))
            .orElse(cluster.machines().getFirst());
    cluster.story().tell(owner, () -> "naps while the others cannot reach the place");
    Runnable wake = owner.pause();
    setAll(Trouble.AWAY);
    pass(millis(500), seconds(1));
    clients.arrive();
    pass(seconds(1), seconds(3));
    clients.leave();
    site.set(owner.id(), Trouble.NONE);
    wake.run();
    pass(millis(50), seconds(1));
    look.run();
    setAll(Trouble.NONE);
    clients.arrive();
  }

  /** No node has the mount, and some restart meanwhile. */
  public void unmount() {
    cluster.story().tell("the place", () -> "is unmounted");
    setAll(Trouble.ELSEWHERE);
    pass(millis(100), seconds(6));
    for (Machine machine : cluster.machines()) {
      if (machine.isRunning() && dice.chance(0.5)) {
        machine.kill();
        machine.start();
      }
    }
    pass(millis(100), seconds(4));
    look.run();
    setAll(Trouble.NONE);
  }

  private void setAll(Trouble trouble) {
    cluster.machines().forEach(it -> site.set(it.id(), trouble));
  }

  private void pass(long leastNanos, long mostNanos) {
    cluster.scheduler().runFor(dice.between(leastNanos, mostNanos));
  }
}
