package dev.holdfast.runtime.admission;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A bound on memory, or one holder's share of it. Any thread may use it.
 *
 * <p>No holder may take more than it leaves free, which is the dynamic threshold of shared-buffer
 * switches (Choudhury and Hahne). So the first that never gives anything back gets half, the next a
 * quarter, and room is always left for those that need little.
 */
public final class Budget {
  /** A shard stands for many objects, and may take three times what it leaves. */
  private static final int SHARD_TAKEN_PER_LEFT = 3;

  private final @Nullable Budget whole;
  private final long bytesMax;
  private final int takenPerLeft;
  private final AtomicLong bytes = new AtomicLong();

  /** Makes a bound of which nothing is taken. */
  public Budget(long bytesMax) {
    this(null, bytesMax, 0);
  }

  private Budget(@Nullable Budget whole, long bytesMax, int takenPerLeft) {
    this.whole = whole;
    this.bytesMax = bytesMax;
    this.takenPerLeft = takenPerLeft;
  }

  /** Returns a share for one holder, whose bytes count against this budget too. */
  public Budget share() {
    return new Budget(this, bytesMax, 1);
  }

  Budget shareForShard() {
    return new Budget(this, bytesMax, SHARD_TAKEN_PER_LEFT);
  }

  /** Returns whether so much more may be taken. What is too large for any share may go alone. */
  public boolean fits(long moreBytes) {
    return moreBytes <= room() || isUnused();
  }

  /** Takes bytes whether they fit or not, or gives them back if the change is negative. */
  public void add(long change) {
    for (Budget budget = this; budget != null && change != 0; budget = budget.whole) {
      budget.bytes.addAndGet(change);
    }
  }

  /** Sets what a holder has, if it has no shares of its own. */
  public void set(long held) {
    if (bytes.get() != held && whole != null) {
      whole.add(held - bytes.getAndSet(held));
    }
  }

  long bytes() {
    return bytes.get();
  }

  /** Returns how much more may be taken, which is negative while the holder is over its share. */
  long room() {
    return whole == null
        ? bytesMax - bytes.get()
        : (takenPerLeft * whole.room() - bytes.get()) / (takenPerLeft + 1);
  }

  /** Returns what {@link #room} would for a shard that held all that is taken. */
  long roomOfOnlyShard() {
    return (SHARD_TAKEN_PER_LEFT * room() - bytes.get()) / (SHARD_TAKEN_PER_LEFT + 1);
  }

  private boolean isUnused() {
    return whole == null ? bytes.get() == 0 : whole.isUnused();
  }
}
