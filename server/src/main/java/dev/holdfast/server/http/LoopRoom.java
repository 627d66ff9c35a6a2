package dev.holdfast.server.http;

import dev.holdfast.server.loop.Knobs;
import java.time.Duration;

/**
 * Decides whether the node's loop has room for clients' connections. A request that is read there
 * changes threads twice less, so they stay until the loop is full. The loop reports to it, and any
 * thread may ask whether it is full.
 */
final class LoopRoom implements LoadGauge {
  /** Whatever clients send, a burst reads no more of it after this long. */
  private static final long READING_NANOS_MAX = Duration.ofMillis(10).toNanos();

  /** A loop fills its spare time with small bursts, so being busy does not show that it is full. */
  private static final long FULL_BURST_NANOS = 750_000;

  private static final double FULL_SHARE = 0.75;
  private static final long AWAY_NANOS_MIN = Duration.ofSeconds(1).toNanos();
  private static final long AWAY_NANOS_MAX = Duration.ofSeconds(32).toNanos();

  private volatile boolean full;
  private long changedAtNanos;

  /** A loop that is starved of its core uses little of it, but runs out of time again and again. */
  private int lateReports;

  private boolean ranOutOfTime;

  /** Doubles whenever the loop is full again at once, so that connections seldom move in vain. */
  private long awayNanos;

  LoopRoom(long nowNanos) {
    changedAtNanos = nowNanos;
  }

  boolean isFull() {
    return full || Knobs.http == 0;
  }

  @Override
  public boolean hasTimeToRead(long burstNanos) {
    ranOutOfTime |= burstNanos >= READING_NANOS_MAX;
    return !full && burstNanos < READING_NANOS_MAX;
  }

  @Override
  public void report(Load load, long nowNanos) {
    lateReports = ranOutOfTime ? lateReports + 1 : 0;
    ranOutOfTime = false;
    long sinceChangeNanos = nowNanos - changedAtNanos;
    if (full && sinceChangeNanos >= awayNanos) {
      full = false;
      changedAtNanos = nowNanos;
    } else if (!full && fills(load)) {
      long wanted = sinceChangeNanos < AWAY_NANOS_MIN ? 2 * awayNanos : 0;
      awayNanos = Math.clamp(wanted, AWAY_NANOS_MIN, AWAY_NANOS_MAX);
      full = true;
      changedAtNanos = nowNanos;
    }
  }

  private boolean fills(Load load) {
    return load.outOfMemory()
        || lateReports >= 2
        || (load.share() > FULL_SHARE && load.cpuNanos() > load.bursts() * Knobs.full * 1000);
  }
}
