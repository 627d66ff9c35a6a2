package dev.holdfast.runtime.feed;

/**
 * Bounds what an owner spends on one feed's view, which may be dear to make and large to send. It
 * has no state worth keeping: a new owner starts afresh.
 */
final class ViewBudget {
  /**
   * Relays may probe thousands of times a second. So after making the view only to see that it
   * exists, the object waits this many times as long as that took.
   */
  private static final int PROBE_CHECK_SPACING = 50;

  /**
   * A view of a megabyte is quick to copy, but is that much garbage. Joiners can wait this long.
   */
  private static final long QUICK_CHECK_SPACING_NANOS_MAX = 100_000_000;

  private static final int QUICK_CHECK_SPACING = 400;

  private static final long PROBE_CHECK_SPACING_NANOS_MAX = Subscription.PROBE_NANOS / 2;

  /** Turns that publish spend at most one part in this many of the object's time on the view. */
  private static final int TURN_CHECK_SPACING = 1_000;

  /** They may save up for this long, which pays for a millisecond of looking. */
  private static final long TURN_CHECK_SAVING_NANOS = 1_000_000_000;

  /** One relay fetches the view again at a megabyte a second, but at least once a second. */
  private static final long RELAY_NANOS_PER_BYTE = 1_000;

  /** All relays together do so at 125 megabytes a second, and in a quarter of the object's time. */
  private static final long OWNER_NANOS_PER_BYTE = 8;

  private static final int FETCH_SPACING = 4;

  private long viewNanos; // how long the view last took to make
  private long turnCheckNanos; // the lesser of the last two, since cold code is slow once
  private long probeCheckAtNanos;
  private long turnChecksPaidUntilNanos;
  private long fetchesBookedUntilNanos;

  ViewBudget(long nowNanos) {
    probeCheckAtNanos = nowNanos;
    turnChecksPaidUntilNanos = nowNanos - TURN_CHECK_SAVING_NANOS;
    fetchesBookedUntilNanos = nowNanos;
  }

  void onViewMade(long startNanos, long nowNanos) {
    turnCheckNanos = Math.min(viewNanos, nowNanos - startNanos);
    viewNanos = nowNanos - startNanos;
    probeCheckAtNanos =
        nowNanos
            + Math.max(
                Math.min(viewNanos * QUICK_CHECK_SPACING, QUICK_CHECK_SPACING_NANOS_MAX),
                Math.min(viewNanos * PROBE_CHECK_SPACING, PROBE_CHECK_SPACING_NANOS_MAX));
  }

  boolean allowsCheckByProbe(long nowNanos) {
    return nowNanos - probeCheckAtNanos >= 0;
  }

  /** Returns whether a turn may look for the view now, and if so charges for that. */
  boolean takeCheckByTurn(long nowNanos) {
    long savedNanos = Math.min(nowNanos - turnChecksPaidUntilNanos, TURN_CHECK_SAVING_NANOS);
    long leftNanos = savedNanos - turnCheckNanos * TURN_CHECK_SPACING;
    if (leftNanos >= 0) {
      turnChecksPaidUntilNanos = nowNanos - leftNanos;
    }
    return leftNanos >= 0;
  }

  /** A relay has fetched the view again. Returns how long it is to wait for its next turn. */
  long bookFetch(int viewBytes, long nowNanos) {
    long waitNanos =
        Math.max(0, fetchesBookedUntilNanos - nowNanos)
            + Math.max(viewBytes * OWNER_NANOS_PER_BYTE, viewNanos * FETCH_SPACING);
    fetchesBookedUntilNanos = nowNanos + waitNanos;
    return Math.max(
        waitNanos, Math.min(viewBytes * RELAY_NANOS_PER_BYTE, Subscription.PROBE_NANOS));
  }
}
