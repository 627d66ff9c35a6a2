package dev.holdfast.runtime.work.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A7: a spell in which calls lack room. At first nobody can tell a limit from a stall, so writes
 * wait through its first second, and are refused only after that.
 */
final class Shortage {
  /** Reads wait behind those writes, and an entry node refuses whoever has waited for longer. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1_000);

  /** It is over once there has been room for so long. */
  private static final long MEMORY_NANOS = MILLISECONDS.toNanos(5_000);

  private long beganAtNanos;
  private long seenAtNanos;

  Shortage(long nowNanos) {
    seenAtNanos = nowNanos - MEMORY_NANOS;
    beganAtNanos = seenAtNanos;
  }

  /** An idle object's time is that of its last turn. */
  void onNoRoom(long nowNanos) {
    beganAtNanos = lasts(nowNanos) ? beganAtNanos : nowNanos;
    seenAtNanos += Math.max(0, nowNanos - seenAtNanos);
  }

  boolean lasts(long nowNanos) {
    return nowNanos - seenAtNanos < MEMORY_NANOS;
  }

  boolean isNew(long nowNanos) {
    return nowNanos - beganAtNanos < PATIENCE_NANOS;
  }

  /** Room comes and goes with each answer, so it counts as lacking for a moment longer. */
  boolean isFelt(long nowNanos) {
    return nowNanos - seenAtNanos < PATIENCE_NANOS / 5;
  }
}
