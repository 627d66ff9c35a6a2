package dev.holdfast.simulator.faults;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.world.Cluster;

/** Keeps changing what nodes measure of their CPU, so that a busy shard's voters rank unequally. */
public final class Thefts {
  private final Cluster cluster;
  private final Dice dice;
  private boolean isOver;

  public Thefts(Cluster cluster, Dice dice) {
    this.cluster = cluster;
    this.dice = dice;
  }

  public void begin() {
    if (!isOver) {
      double share = dice.between(5, 100) / 100.0;
      dice.pick(cluster.machines())
          .node()
          .ifPresent(process -> process.post(node -> node.replicator().setCpuShare(share)));
      cluster.scheduler().after(dice.between(millis(1), seconds(1)), this::begin);
    }
  }

  public void end() {
    isOver = true;
    cluster.nodes().forEach(process -> process.post(node -> node.replicator().setCpuShare(1)));
  }
}
