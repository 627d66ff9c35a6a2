package dev.holdfast.runtime.outbox;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.KeyFilter;
import dev.holdfast.runtime.state.KeyHash;
import dev.holdfast.runtime.state.Layout;

/**
 * What a {@link Lane} remembers of the rows that it has set aside: the first of them, and their
 * receivers. A later message to such a receiver could not name its predecessor, so it stays out
 * too.
 *
 * <p>There may be as many receivers as rows, so they are in a Bloom filter. One that it contains by
 * mistake only waits as well, and a new seed for each filter keeps that from happening every time.
 */
final class StuckRows {
  private static final int BURSTS_ASIDE = 3;

  private final KeyHash hash;
  private final KeyFilter receivers = new KeyFilter();
  private final long firstAtNanos;
  private Key first;
  private long lastAtNanos;
  private boolean hasPaid;

  StuckRows(long seed, Key first, long nowNanos) {
    hash = new KeyHash(seed);
    this.first = first;
    firstAtNanos = nowNanos;
  }

  void add(Row row, long nowNanos) {
    first = first.min(row.key());
    lastAtNanos = nowNanos;
    hasPaid = false;
    ObjectAddress receiver = row.orderedBy();
    if (receiver != null && !receivers.mayHave(hashOf(receiver))) {
      receivers.add(hashOf(receiver));
    }
  }

  /** Returns whether a row must stay out. If so, it is one of these rows from now on. */
  boolean blocks(Row row) {
    ObjectAddress receiver = row.orderedBy();
    if (receiver == null || !receivers.mayHave(hashOf(receiver))) {
      return false;
    }
    first = first.min(row.key());
    return true;
  }

  /** A row that came in their place has been finished. */
  void onProgress() {
    hasPaid = true;
  }

  /**
   * Returns whether the rows should be loaded again. While more rows wait behind them, getting past
   * them must pay first. The rows that took their place may be stuck too, and slow to show it, and
   * then those further behind would never have a turn.
   */
  boolean isDue(long nowNanos, Limits limits, boolean moreRowsWait) {
    long asideNanos = nowNanos - lastAtNanos;
    return asideNanos >= BURSTS_ASIDE * limits.burstNanos()
        && (!moreRowsWait || (hasPaid && asideNanos >= lastAtNanos - firstAtNanos));
  }

  Key first() {
    return first;
  }

  private long hashOf(ObjectAddress receiver) {
    return hash.of(Layout.labelOf(receiver));
  }
}
