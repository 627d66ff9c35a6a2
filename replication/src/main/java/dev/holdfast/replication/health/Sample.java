package dev.holdfast.replication.health;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * A node's delays, and the load under which it had them.
 *
 * @param cpuWaitPercent how much of the time its loop was waiting for a core
 */
public record Sample(Delays delays, long turnsPerSecond, long cpuWaitPercent) {
  static final Sample UNKNOWN = new Sample(Delays.UNKNOWN, 0, 0);

  /** Loads that differ by less than this share, or this number, count as the same. */
  private static final double LOAD_TOLERANCE = 0.25;

  private static final long IDLE_TURNS_PER_SECOND = 20;

  /** A loop that waits for less of the time has so little to do that a slow core does no harm. */
  private static final long HARMFUL_WAIT_PERCENT = 30;

  private static final long FULL_WAIT_PERCENT = 50;

  public static Sample read(Decoder in) {
    return new Sample(Delays.read(in), in.number(), in.number());
  }

  public void write(Encoder out) {
    delays.write(out);
    out.number(turnsPerSecond).number(cpuWaitPercent);
  }

  boolean isMuchWorseThan(Sample other, Resource resource) {
    long theirs = other.delays.micros(resource);
    // On a full host the heartbeats and syncs are late too, through no fault of network or disk.
    boolean matters =
        resource == Resource.CPU ? cpuWaitPercent >= HARMFUL_WAIT_PERCENT : !isShortOfCpu();
    return matters && theirs > 0 && resource.isMuchWorse(delays.micros(resource), theirs);
  }

  boolean isShortOfCpu() {
    return cpuWaitPercent >= FULL_WAIT_PERCENT;
  }

  boolean isNoBusierThan(Sample other) {
    return turnsPerSecond <= (1 + LOAD_TOLERANCE) * other.turnsPerSecond + IDLE_TURNS_PER_SECOND;
  }
}
