package dev.holdfast.server.http;

import java.time.Duration;
import java.util.function.DoubleSupplier;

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

  /** Clients do not come back to a loop that they would make busier than this. */
  private static final double SHARE_WITH_CLIENTS_MAX = 0.9;

  /** So little is worth a try, however busy the loop looks. */
  private static final double SLIGHT_CORES = 0.1;

  /** So many between two reports are a surge, which would fill the loop before that showed. */
  private static final int REFUSALS_MAX = 200;

  private final DoubleSupplier clientsCores;
  private volatile boolean full;
  private long changedAtNanos;

  /** A loop that is starved of its core uses little of it, but runs out of time again and again. */
  private int lateReports;

  private boolean ranOutOfTime;
  private int refusals;

  /** Doubles whenever the loop is full again at once, so that connections seldom move in vain. */
  private long awayNanos;

  /** {@code clientsCores} tells what clients take on the threads where they are instead. */
  LoopRoom(DoubleSupplier clientsCores, long nowNanos) {
    this.clientsCores = clientsCores;
    changedAtNanos = nowNanos;
  }

  boolean isFull() {
    return dev.holdfast.host.thread.Knobs.off > 0 || (dev.holdfast.host.thread.Knobs.on == 0 && full);
  }

  @Override
  public void onRefusal() {
    refusals++;
  }

  @Override
  public boolean hasTimeToRead(long burstNanos) {
    ranOutOfTime |= burstNanos >= READING_NANOS_MAX;
    return dev.holdfast.host.thread.Knobs.on > 0 || !isFull() && refusals <= REFUSALS_MAX && burstNanos < READING_NANOS_MAX;
  }

  @Override
  public void report(Load load, long nowNanos) {
    lateReports = ranOutOfTime ? lateReports + 1 : 0;
    ranOutOfTime = false;
    long sinceChangeNanos = nowNanos - changedAtNanos;
    if (full && sinceChangeNanos >= awayNanos && wouldFit(load)) {
      full = false;
      changedAtNanos = nowNanos;
    } else if (!full && fills(load)) {
      long wanted = sinceChangeNanos < AWAY_NANOS_MIN ? 2 * awayNanos : 0;
      awayNanos = Math.clamp(wanted, AWAY_NANOS_MIN, AWAY_NANOS_MAX);
      full = true;
      changedAtNanos = nowNanos;
    }
    refusals = 0;
  }

  private boolean wouldFit(Load load) {
    double cores = clientsCores.getAsDouble();
    return cores < SLIGHT_CORES || load.share() + cores < SHARE_WITH_CLIENTS_MAX;
  }

  private boolean fills(Load load) {
    return load.outOfMemory()
        || lateReports >= 2
        || refusals > REFUSALS_MAX
        || (load.share() > FULL_SHARE && load.cpuNanos() > load.bursts() * FULL_BURST_NANOS);
  }
}
