package dev.holdfast.simulator.world;

import static dev.holdfast.simulator.core.Promise.NODES_STAY_SOUND;

import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Loop;
import dev.holdfast.simulator.core.Moment;
import java.util.concurrent.Executor;

/**
 * A node's worker threads, played on the one real thread. A task that blocks lets the rest of the
 * world run on top of it, so folds, fences and other turns do happen in the middle of a turn.
 */
final class Workers implements Executor {
  /** They lie on top of each other on the real thread's stack, which a fleet's would overflow. */
  private static final int BLOCKED_MAX = 32;

  private final Cluster cluster;
  private final Machine machine;
  private final Loop loop;
  private final Dice dice;
  private boolean working;
  private boolean blocked;

  Workers(Cluster cluster, Machine machine, Loop loop, Dice dice) {
    this.cluster = cluster;
    this.machine = machine;
    this.loop = loop;
    this.dice = dice;
  }

  @Override
  public void execute(Runnable task) {
    loop.offLoop(
        dice.around(machine.turnNanos()),
        () -> {
          working = true;
          task.run();
          working = false;
        });
  }

  /** Called wherever a real worker could lose its processor or wait for the disk. */
  void mayBlock() {
    if (working && !blocked && cluster.workersBlocked < BLOCKED_MAX && dice.chance(0.1)) {
      cluster.story.count(Moment.TURN_OVERTAKEN);
      working = false;
      blocked = true;
      cluster.workersBlocked++;
      cluster.scheduler.runFor(dice.around(machine.turnNanos() + cluster.layout.syncNanos()));
      cluster.workersBlocked--;
      blocked = false;
      working = true;
    }
  }

  /** Runs before and after each read of the store. */
  void onRead() {
    NODES_STAY_SOUND.check(working, () -> machine + " read its store on the loop");
    mayBlock();
  }
}
