package dev.holdfast.simulator.faults;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Machine;
import java.util.LinkedHashSet;
import java.util.Set;

/** Has disks run out of room, fill up and be freed again. Each node hears of it in its own time. */
public final class Shortages {
  private final Cluster cluster;
  private final Dice dice;
  private final long gapNanos;
  private final Set<NodeId> outOfDisk = new LinkedHashSet<>();
  private boolean isOver;

  public Shortages(Cluster cluster, Dice dice) {
    this.cluster = cluster;
    this.dice = dice;
    gapNanos = dice.scaled(millis(100), seconds(6));
  }

  public void begin() {
    change();
    announce();
  }

  public void end() {
    isOver = true;
    outOfDisk.clear();
    cluster.machines().forEach(machine -> machine.drive().setFull(false));
  }

  private void change() {
    if (isOver) {
      return;
    }
    Machine machine = dice.pick(cluster.machines());
    boolean isOut = dice.chance(outOfDisk.isEmpty() ? 0.9 : 0.4);
    boolean isFull = isOut && dice.chance(0.3);
    if (isOut) {
      outOfDisk.add(machine.id());
    } else {
      outOfDisk.remove(machine.id());
    }
    machine.drive().setFull(isFull);
    cluster
        .story()
        .tell("disks", () -> outOfDisk + " are out, and " + machine + " full: " + isFull);
    cluster.scheduler().after(dice.between(0, gapNanos), this::change);
  }

  private void announce() {
    Set<NodeId> nodes = Set.copyOf(outOfDisk);
    for (var process : cluster.nodes()) {
      if (isOver || dice.chance(0.5)) {
        process.post(node -> {
          node.replicator().giveNoCopiesTo(nodes);
          node.replicator().callOffCopiesTo(nodes);
          for (NodeId lacking : node.replicator().nodesThatLackedRoom()) {
            node.replicator().onSpareBytes(lacking, isOver ? 1L << 40 : 0);
          }
        });
      }
    }
    cluster.scheduler().after(isOver ? seconds(1) : millis(50), this::announce);
  }
}
