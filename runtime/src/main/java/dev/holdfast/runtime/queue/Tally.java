package dev.holdfast.runtime.queue;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts one shard's items for one destination, in memory or not. It is too low until the new
 * owner's first pass over the wake rows has ended. Any thread may use it.
 */
public final class Tally {
  private final AtomicLong backlog = new AtomicLong();
  private final AtomicLong inDoubt = new AtomicLong();

  /** Returns the number of items that are neither finished nor parked. */
  public long backlog() {
    return backlog.get();
  }

  /** Returns the number of calls in doubt. */
  public long inDoubt() {
    return inDoubt.get();
  }

  @Override
  public String toString() {
    return backlog + " with " + inDoubt + " in doubt";
  }

  void add(long moreBacklog, long moreInDoubt) {
    if (moreBacklog != 0) {
      backlog.addAndGet(moreBacklog);
    }
    if (moreInDoubt != 0) {
      inDoubt.addAndGet(moreInDoubt);
    }
  }
}
