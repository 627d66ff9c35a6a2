package dev.holdfast.simulator.core;

import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs every step of a simulation in order of time, and those of one instant in order of asking.
 */
public final class Scheduler {
  private record Step(long time, long order, Runnable action) implements Comparable<Step> {
    @Override
    public int compareTo(Step other) {
      return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
    }
  }

  /** Hundreds of times what a seed needs: more means that the nodes are chasing their tails. */
  private static final long STEPS_MAX = 50_000_000;

  private final PriorityQueue<Step> steps = new PriorityQueue<>();
  private long now;
  private long scheduled;
  private long stepsMax = STEPS_MAX;
  private Promise.@Nullable Broken failure;

  public long now() {
    return now;
  }

  public long stepsTaken() {
    return scheduled - steps.size();
  }

  /** For a cluster so many times the size of a seed's. */
  public void allowStepsTimes(int factor) {
    stepsMax = STEPS_MAX * factor;
  }

  public void at(long time, Runnable action) {
    steps.add(new Step(Math.max(time, now), scheduled++, action));
  }

  public void after(long delay, Runnable action) {
    at(now + delay, action);
  }

  public void runFor(long duration) {
    runUntil(() -> false, duration);
  }

  /** Returns whether {@code done} came true within {@code timeout}. A step may call this too. */
  public boolean runUntil(BooleanSupplier done, long timeout) {
    long deadline = now + timeout;
    while (!done.getAsBoolean()) {
      Step next = steps.peek();
      if (next == null || next.time > deadline) {
        now = Math.max(now, deadline);
        return false;
      }
      steps.remove();
      now = next.time;
      take(next);
      Promise.PROGRESS.check(scheduled < stepsMax, () -> "the cluster is busy without end");
    }
    return true;
  }

  /** A step that runs inside a turn must fail the simulation, though the runtime catches all. */
  private void take(Step step) {
    try {
      step.action.run();
    } catch (Promise.Broken broken) {
      failure = Objects.requireNonNullElse(failure, broken);
    } catch (RuntimeException | Error thrown) {
      var broken = Promise.NODES_STAY_SOUND.broken(thrown.toString(), thrown);
      failure = Objects.requireNonNullElse(failure, broken);
    }
    if (failure != null) {
      throw failure;
    }
  }
}
