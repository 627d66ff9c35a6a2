package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.port.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Notices that the node has stood still, or that its clock has jumped (A2). The loop and the calls'
 * thread both beat it. If only one of them stalls, the machine still takes in every packet, and a
 * doubt would hold timers back for nothing.
 */
final class StallDetector {
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final Clock clock;
  private long beatAtNanos;
  private long leadNanos;
  private Stall latest = new Stall(0, 0, 0);

  /** The {@code number}th stall, which lasted so long and ended at that time of the wall clock. */
  record Stall(long number, long lastedMillis, long untilMillis) {}

  StallDetector(Clock clock) {
    this.clock = clock;
  }

  /** For any thread: returns the latest stall, which may have just ended. */
  synchronized Stall beat() {
    long nowNanos = clock.nanos();
    long nowMillis = clock.wallMillis();
    long newLeadNanos = TimeUnit.MILLISECONDS.toNanos(nowMillis) - nowNanos;
    long gapNanos = Math.max(nowNanos - beatAtNanos, newLeadNanos - leadNanos);
    beatAtNanos = nowNanos;
    leadNanos = newLeadNanos;
    if (gapNanos >= STALL_NANOS) {
      latest = new Stall(latest.number + 1, TimeUnit.NANOSECONDS.toMillis(gapNanos), nowMillis);
    }
    return latest;
  }
}
