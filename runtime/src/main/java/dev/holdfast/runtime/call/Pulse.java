package dev.holdfast.runtime.call;

import dev.holdfast.runtime.port.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Notices that the node has stood still, or that its clock has jumped (A2). The loop and the calls'
 * thread both beat it. If only one of them stalls, the machine still takes in every packet, and a
 * doubt would hold timers back for nothing.
 */
final class Pulse {
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final Clock clock;
  private long beatAtNanos;
  private long leadNanos;
  private long stalls;

  Pulse(Clock clock) {
    this.clock = clock;
  }

  /** For any thread: returns how many stalls there have been, with any that has just ended. */
  synchronized long beat() {
    long nowNanos = clock.nanos();
    long newLeadNanos = TimeUnit.MILLISECONDS.toNanos(clock.wallMillis()) - nowNanos;
    long gapNanos = Math.max(nowNanos - beatAtNanos, newLeadNanos - leadNanos);
    beatAtNanos = nowNanos;
    leadNanos = newLeadNanos;
    return gapNanos >= STALL_NANOS ? ++stalls : stalls;
  }
}
