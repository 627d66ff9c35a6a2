package dev.holdfast.simulator.disk;

import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** How fast a machine's disk is, and whether it has room. */
public final class Drive {
  private final Dice dice;
  private final long syncNanos;
  private final List<Runnable> held = new ArrayList<>();
  private final List<Worker> slowedWorkers = new ArrayList<>();
  private int slowdown = 1;
  private boolean stalled;
  private boolean isFull;
  private boolean tablesStalled;
  private long tableNanos;
  private long extraSyncNanos;

  public Drive(Dice dice, long syncNanos) {
    this.dice = dice;
    this.syncNanos = syncNanos;
  }

  /** A job that is under way keeps the speed at which it began. */
  public void slowDown(int factor) {
    slowdown = factor;
  }

  /** Whether a job that began while the drive was slowed down has yet to end. */
  public boolean hasSlowedJob() {
    return slowedWorkers.stream().anyMatch(worker -> !worker.loop.isDead());
  }

  /**
   * Each sync takes this much longer, with none of the outliers that {@link #slowDown} magnifies.
   */
  public void slowSyncs(long nanos) {
    extraSyncNanos = nanos;
  }

  /** Nothing completes until {@link #carryOn}. */
  public void stall() {
    stalled = true;
  }

  /** The store's flushes do not complete until {@link #carryOn}, though all else does. */
  public void stallTables() {
    tablesStalled = true;
  }

  /** Each of the store's flushes takes this much longer. */
  public void slowTables(long nanos) {
    tableNanos = nanos;
  }

  /** A full disk has only the room that its node needs to stay up. */
  public void setFull(boolean full) {
    isFull = full;
  }

  boolean isFull() {
    return isFull;
  }

  public void carryOn() {
    stalled = false;
    tablesStalled = false;
    held.forEach(Runnable::run);
    held.clear();
  }

  /** A thread that does one job on this drive at a time, in order. */
  final class Worker {
    private record Job(int syncs, Runnable work) {}

    private final Loop loop;
    private final boolean writesTables;
    private final ArrayDeque<Job> jobs = new ArrayDeque<>();

    Worker(Loop loop) {
      this(loop, false);
    }

    Worker(Loop loop, boolean writesTables) {
      this.loop = loop;
      this.writesTables = writesTables;
    }

    /**
     * @param syncs how long the job takes, in syncs
     */
    void submit(int syncs, Runnable work) {
      jobs.add(new Job(syncs, work));
      if (jobs.size() == 1) {
        begin();
      }
    }

    private void begin() {
      int syncs = jobs.element().syncs();
      long nanos = dice.around(syncNanos * slowdown * syncs) + extraSyncNanos * syncs;
      if (slowdown > 1) {
        slowedWorkers.add(this);
      }
      loop.offLoop(nanos + (writesTables ? tableNanos : 0), this::finish);
    }

    private void finish() {
      slowedWorkers.remove(this);
      if (stalled || (writesTables && tablesStalled)) {
        held.add(this::begin);
        return;
      }
      jobs.element().work().run();
      jobs.remove();
      if (!jobs.isEmpty()) {
        begin();
      }
    }
  }
}
