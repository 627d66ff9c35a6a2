package dev.holdfast.server.http;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides how many of a server's own threads are at work. A load that one thread can carry costs
 * much less there than spread over four, each of which is woken for every other request. So a
 * steady load is drawn together, and is spread again the moment that a thread is pressed. An idle
 * server stands spread out, ready for a rush. Any thread may use it.
 */
final class Crew implements LoadGauge {
  private static final long REVIEW_NANOS = Duration.ofSeconds(1).toNanos();

  // Shares of a core. The gap between the first two keeps connections from moving to and fro.
  private static final double PRESSED = 0.75;
  private static final double EASY = 0.5;
  private static final double IDLE = 0.1;

  /** So many between two reviews are a surge. */
  private static final int REFUSALS_MAX = 2500;

  private final LongAdder refusals = new LongAdder();
  private final int threads;
  private volatile int atWork;
  private volatile double cores;
  private volatile boolean inSurge;
  private long reviewedAtNanos;
  private long busyNanos;
  private boolean pressed;

  Crew(int threads, long nowNanos) {
    this.threads = threads;
    atWork = threads;
    reviewedAtNanos = nowNanos;
  }

  /** Which thread serves the {@code serial}th connection. Few move when a thread stops work. */
  int threadFor(int serial) {
    int working = dev.holdfast.host.thread.Knobs.crew > 0 ? (int) dev.holdfast.host.thread.Knobs.crew : atWork;
    int own = Math.floorMod(serial, threads);
    return own < working ? own : Math.floorMod(serial / threads, working);
  }

  /**
   * How many cores the threads' clients may take, going by the time between the last two reviews. A
   * surge has no bound, or its connections would move to the loop and back each second.
   */
  double cores() {
    return inSurge ? Double.POSITIVE_INFINITY : cores;
  }

  @Override
  public void onRefusal() {
    refusals.increment();
  }

  @Override
  public synchronized void report(Load load, long nowNanos) {
    busyNanos += load.cpuNanos();
    if (load.share() > PRESSED || load.outOfMemory()) {
      pressed = true;
      atWork = threads;
    }
    if (nowNanos - reviewedAtNanos >= REVIEW_NANOS) {
      cores = (double) busyNanos / (nowNanos - reviewedAtNanos);
      atWork =
          pressed || cores < IDLE
              ? threads
              : Math.clamp((long) Math.ceil(cores / EASY), 1, threads);
      inSurge = refusals.sumThenReset() > REFUSALS_MAX;
      reviewedAtNanos = nowNanos;
      busyNanos = 0;
      pressed = false;
    }
  }
}
