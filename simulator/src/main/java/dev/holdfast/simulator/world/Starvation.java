package dev.holdfast.simulator.world;

import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;

/** Pauses and wakes a machine in turn. Some fits are too short to read all that has come in. */
final class Starvation {
  private final Machine machine;
  private final Scheduler scheduler;
  private final Dice dice;
  private final long stallNanos;
  private Runnable endStall = () -> {};
  private boolean ended;

  Starvation(Machine machine, Scheduler scheduler, Dice dice, long stallNanos) {
    this.machine = machine;
    this.scheduler = scheduler;
    this.dice = dice;
    this.stallNanos = stallNanos;
  }

  void stall() {
    if (!ended) {
      endStall = machine.pause();
      scheduler.after(dice.between(stallNanos / 2, stallNanos * 3 / 2), this::run);
    }
  }

  void end() {
    ended = true;
    endStall.run();
  }

  private void run() {
    if (!ended) {
      endStall.run();
      long fit = dice.chance(0.3) ? dice.scaled(1, stallNanos) : dice.between(0, 2 * stallNanos);
      scheduler.after(fit, this::stall);
    }
  }
}
