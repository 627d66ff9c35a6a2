package dev.holdfast.runtime.serving.feed;

/**
 * Bounds what an owner spends on sending one feed's view again, which may be dear to make and large
 * to send. It has no state worth keeping: a new owner starts afresh.
 */
final class ViewBudget {
  /** One relay fetches the view again at a megabyte a second, but at least once a second. */
  private static final long RELAY_NANOS_PER_BYTE = 1_000;

  /** All relays together do so at 125 megabytes a second, and in a quarter of the object's time. */
  private static final long OWNER_NANOS_PER_BYTE = 8;

  private static final int FETCH_SPACING = 4;

  /**
   * A relay that waits neither probes nor admits anybody. So whatever the view costs, the wait ends
   * well within the relay's lease.
   */
  private static final long WAIT_NANOS_MAX = 2 * Subscription.PROBE_NANOS;

  private long fetchesBookedUntilNanos;

  ViewBudget(long nowNanos) {
    fetchesBookedUntilNanos = nowNanos;
  }

  /**
   * A relay has fetched the view again, which took {@code viewNanos} to make. Returns how long it
   * is to wait for its next turn.
   */
  long bookFetch(int viewBytes, long viewNanos, long nowNanos) {
    long costNanos = Math.max(viewBytes * OWNER_NANOS_PER_BYTE, viewNanos * FETCH_SPACING);
    long waitNanos =
        Math.min(Math.max(0, fetchesBookedUntilNanos - nowNanos) + costNanos, WAIT_NANOS_MAX);
    fetchesBookedUntilNanos = nowNanos + waitNanos;
    return Math.max(
        waitNanos, Math.min(viewBytes * RELAY_NANOS_PER_BYTE, Subscription.PROBE_NANOS));
  }
}
