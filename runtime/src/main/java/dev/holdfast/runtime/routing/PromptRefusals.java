package dev.holdfast.runtime.routing;

import java.util.concurrent.TimeUnit;

/**
 * Counts the owners' refusals that a node may pass on at once and at no cost, so that a stray one
 * holds nobody back. For the loop only.
 */
final class PromptRefusals {
  static final int SAVED_MAX = 128;

  private static final long NANOS_FOR_EACH = TimeUnit.MILLISECONDS.toNanos(250);

  /** When all that have been taken will have been earned again. */
  private long repaidAtNanos;

  PromptRefusals(long nowNanos) {
    repaidAtNanos = nowNanos;
  }

  /** Takes one, if there is one. */
  boolean take(long nowNanos) {
    long owedNanos = Math.max(0, repaidAtNanos - nowNanos) + NANOS_FOR_EACH;
    if (owedNanos > SAVED_MAX * NANOS_FOR_EACH) {
      return false;
    }
    repaidAtNanos = nowNanos + owedNanos;
    return true;
  }
}
