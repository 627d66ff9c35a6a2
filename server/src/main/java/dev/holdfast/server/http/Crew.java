package dev.holdfast.server.http;

import java.time.Duration;

/**
 * Decides how many of a server's threads are at work. A load that one thread can carry costs much
 * less there than spread over four, each of which is woken for every other request. So a steady
 * load is drawn together, and is spread again the moment that a thread is pressed. An idle server
 * stands spread out, ready for a rush. Any thread may use it.
 */
final class Crew {
  /** Each thread reports this often while it has work. */
  static final long REPORT_NANOS = Duration.ofMillis(40).toNanos();

  private static final long REVIEW_NANOS = Duration.ofSeconds(1).toNanos();

  // Shares of a core. The gap between the first two keeps connections from moving to and fro.
  private static final double PRESSED = 0.75;
  private static final double EASY = 0.5;
  private static final double IDLE = 0.1;

  private final int threads;
  private volatile int atWork;
  private long reviewedAtNanos;
  private long busyNanos;
  private boolean pressed;

  Crew(int threads, long nowNanos) {
    this.threads = threads;
    atWork = threads;
    reviewedAtNanos = nowNanos;
  }

  /** Which thread should serve the server's {@code serial}th connection. */
  int threadFor(int serial) {
    return Math.floorMod(serial, atWork);
  }

  /** A thread has used so much CPU in so much time. */
  synchronized void report(long cpuNanos, long elapsedNanos, long nowNanos) {
    busyNanos += cpuNanos;
    if (cpuNanos > PRESSED * elapsedNanos) {
      spreadOut();
    }
    if (nowNanos - reviewedAtNanos >= REVIEW_NANOS) {
      double cores = (double) busyNanos / (nowNanos - reviewedAtNanos);
      atWork =
          pressed || cores < IDLE
              ? threads
              : Math.clamp((long) Math.ceil(cores / EASY), 1, threads);
      reviewedAtNanos = nowNanos;
      busyNanos = 0;
      pressed = false;
    }
  }

  private volatile boolean loopFull;
  private long loopFullAtNanos;

  boolean loopHasRoom() {
    return !loopFull && dev.holdfast.server.loop.Knobs.http > 0;
  }

  void reportLoop(long burstNanos, long nowNanos) {
    if (burstNanos > dev.holdfast.server.loop.Knobs.full * 1000) {
      loopFull = true;
      loopFullAtNanos = nowNanos;
    } else if (nowNanos - loopFullAtNanos > REVIEW_NANOS) {
      loopFull = false;
    }
  }

  synchronized void spreadOut() {
    pressed = true;
    atWork = threads;
  }
}
