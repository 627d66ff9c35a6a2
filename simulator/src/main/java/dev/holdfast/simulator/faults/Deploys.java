package dev.holdfast.simulator.faults;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.world.Cluster;
import java.util.List;
import java.util.function.Function;

/** Switches running nodes back and forth between a few jars, as deploys that stop do. */
public final class Deploys {
  private static final List<String> JARS = List.of("first", "second", "third");

  private final Cluster cluster;
  private final Function<String, AppDefinition> load;
  private final Dice dice;
  private boolean isOver;

  /** Make it before any node starts. {@code load} loads the jar of a name afresh. */
  public Deploys(Cluster cluster, Function<String, AppDefinition> load, Dice dice) {
    this.cluster = cluster;
    this.load = load;
    this.dice = dice;
    cluster.allowDeploys();
  }

  public void begin() {
    if (!isOver) {
      AppDefinition next = load.apply(dice.pick(JARS));
      dice.pick(cluster.machines()).node().ifPresent(node -> node.switchTo(next));
      cluster.scheduler().after(dice.between(millis(1), seconds(1)), this::begin);
    }
  }

  /** Leaves all nodes on one jar. */
  public void end() {
    isOver = true;
    AppDefinition last = load.apply(dice.pick(JARS));
    cluster.install(last);
    cluster.nodes().forEach(node -> node.switchTo(last));
  }
}
