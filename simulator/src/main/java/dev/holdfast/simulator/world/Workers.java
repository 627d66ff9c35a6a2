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
    loop.offLoop(dice.around(machine.turnNanos()), () -> runWhenFree(task));
  }

  /**
   * A task runs at one instant of the simulation, and pays afterwards. So its thread's time is
   * ahead of everyone else's by what it has been charged so far. On any other thread this is zero.
   */
  long leadNanos() {
    return working ? machine.workerCore.nanosUntilFree() : 0;
  }

  /** Runs when the wall clock is read, which a worker does as each turn begins. */
  void onWallClock() {
    if (working) {
      machine.workerCore.charge(cluster.costs.turnNanos());
    }
    mayBlock();
  }

  /** Runs before and after each read of the store. */
  void onRead() {
    NODES_STAY_SOUND.check(working, () -> machine + " read its store on the loop");
    machine.workerCore.charge(cluster.costs.readNanos() / 2);
    mayBlock();
  }

  private void runWhenFree(Runnable task) {
    long wait = machine.workerCore.nanosUntilFree();
    if (wait > 0) {
      loop.offLoop(wait, () -> runWhenFree(task));
      return;
    }
    working = true;
    task.run();
    working = false;
  }

  /** Called wherever a real worker could lose its processor or wait for the disk. */
  private void mayBlock() {
    boolean isAhead = leadNanos() > 0;
    if (working
        && !blocked
        && !isAhead
        && cluster.workersBlocked < BLOCKED_MAX
        && dice.chance(0.1)) {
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
}
