package dev.holdfast.simulator.world;

import static dev.holdfast.simulator.core.Promise.NODES_STAY_SOUND;

import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Loop;
import dev.holdfast.simulator.core.Moment;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * A node's worker threads, played on the one real thread. A task that blocks lets the rest of the
 * world run on top of it, so applies, fences and other turns do happen in the middle of a turn.
 *
 * <p>With {@link WorkCosts}, tasks take turns on one core instead. Each runs at once, on a clock of
 * its own that its work moves ahead, and what it tells the loop waits until the world has caught
 * up.
 */
final class Workers implements Executor {
  /** They lie on top of each other on the real thread's stack, which a fleet's would overflow. */
  private static final int BLOCKED_MAX = 32;

  private final Cluster cluster;
  private final Machine machine;
  private final Loop loop;
  private final Dice dice;
  private final ArrayDeque<Runnable> awaitingCore = new ArrayDeque<>();
  private final ArrayDeque<Runnable> effects = new ArrayDeque<>();
  private boolean isCoreTaken;
  private long spentNanos;
  private long busyNanos;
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
    if (hasCosts()) {
      awaitingCore.add(task);
      takeCore();
      return;
    }
    loop.offLoop(
        dice.around(machine.turnNanos()),
        () -> {
          working = true;
          task.run();
          working = false;
        });
  }

  /** Runs {@code effect} now, or if a worker asks, once the time of its task has passed. */
  void afterTask(Runnable effect) {
    if (working && hasCosts()) {
      effects.add(effect);
    } else {
      effect.run();
    }
  }

  /** How far the clock of the thread that asks is ahead of the world's. */
  long spentNanos() {
    return working ? spentNanos : 0;
  }

  long busyNanos() {
    return busyNanos;
  }

  /**
   * Called as a worker reads the monotonic clock, which it does at the end of each turn and the
   * start of each batch.
   */
  void onClockRead() {
    spentNanos += working ? machine.costs().turnNanos() : 0;
  }

  /** Called wherever a real worker could lose its processor or wait for the disk. */
  void mayBlock() {
    if (working
        && !hasCosts()
        && !blocked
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

  /** Runs before and after each read of the store. */
  void onRead() {
    NODES_STAY_SOUND.check(working, () -> machine + " read its store on the loop");
    spentNanos += machine.costs().readNanos() / 2;
    mayBlock();
  }

  private boolean hasCosts() {
    return !machine.costs().equals(WorkCosts.NONE);
  }

  private void takeCore() {
    if (!isCoreTaken && !awaitingCore.isEmpty()) {
      isCoreTaken = true;
      loop.offLoop(dice.around(machine.turnNanos()), this::runOnCore);
    }
  }

  private void runOnCore() {
    working = true;
    awaitingCore.remove().run();
    working = false;
    loop.offLoop(
        spentNanos,
        () -> {
          while (!effects.isEmpty()) {
            effects.remove().run();
          }
          isCoreTaken = false;
          takeCore();
        });
    busyNanos += spentNanos;
    spentNanos = 0;
  }
}
