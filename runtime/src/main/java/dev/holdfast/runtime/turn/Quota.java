package dev.holdfast.runtime.turn;

import org.jspecify.annotations.Nullable;

/**
 * A bound on memory that all of a node's objects share, or one shard's part of it. A shard with no
 * majority never gives anything back, so a part may take only three quarters of what the others
 * have left. The loop keeps the count, and workers may ask {@link #isSpent}.
 */
final class Quota {
  private static final int TAKEN_PER_LEFT_MAX = 3;

  private final long bytesMax;
  private final @Nullable Quota whole;
  private long bytes;
  private volatile boolean spent;

  Quota(long bytesMax) {
    this(bytesMax, null);
  }

  private Quota(long bytesMax, @Nullable Quota whole) {
    this.bytesMax = bytesMax;
    this.whole = whole;
  }

  /** Returns a quota for one shard, whose bytes count against this one too. */
  Quota part() {
    return new Quota(bytesMax, this);
  }

  void add(long change) {
    if (whole != null) {
      whole.add(change);
    }
    bytes += change;
    refresh();
  }

  /** Returns whether there would be room even if the bound were lower by {@code marginBytes}. */
  boolean hasRoom(long marginBytes) {
    refresh(); // Other parts may have given some back.
    return fits(bytesMax - marginBytes);
  }

  boolean isSpent() {
    return spent || (whole != null && whole.spent);
  }

  private boolean fits(long max) {
    return whole == null ? bytes < max : bytes < TAKEN_PER_LEFT_MAX * (max - whole.bytes);
  }

  /** Workers read the flag in every turn, and a needless write would cost each a cache miss. */
  private void refresh() {
    if (spent == fits(bytesMax)) {
      spent = !fits(bytesMax);
    }
  }
}
