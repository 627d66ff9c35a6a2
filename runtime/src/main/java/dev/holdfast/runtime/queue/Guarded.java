package dev.holdfast.runtime.queue;

import java.util.List;

/** What the timers of an object must know of one of its lanes of calls (A1 and A2). */
public interface Guarded {
  /** A lane that has entries blocked by calls in doubt. */
  interface Listener {
    /** Hears, in the turn that ends it, of a call that was in doubt. */
    void onDoubtEnded(ItemNumber call);

    /** Hears that any number of doubts have ended. */
    void onDoubtsEnded();
  }

  /**
   * A1: returns whether every outcome that had reached this machine by then has had its turn. If
   * not, an event will be posted once that may have changed.
   *
   * @param awaitsTransit whether answers that were still on their way then count too
   */
  boolean hasHeardThrough(long millis, boolean awaitsTransit);

  /** Returns the calls made by then whose responses had begun, and not ended, at the last look. */
  List<ItemNumber> unfinishedMadeBy(long millis);

  /**
   * Returns whether a timer can still wait for such a response to one of these calls. If so, an
   * event will be posted.
   */
  boolean awaitsUnfinished(List<ItemNumber> calls, long dueMillis);

  /** Puts a call in doubt if it has such a response, since its timer can wait no longer. */
  void doubtIfUnfinished(ItemNumber call);

  /** Returns whether the lane has this call, and awaits the outcome of an attempt at it. */
  boolean mayBeUnderWay(ItemNumber call);

  /** Returns whether the lane has this call, and it is in doubt. */
  boolean isInDoubt(ItemNumber call);

  /** Returns when this life made the first of its calls in doubt, or {@link Lane#NEVER}. */
  long firstDoubtMillis();

  /**
   * Hears that a timer fires which guards this call, and was due then. The call may have ended, or
   * be another lane's.
   */
  void onTimedOut(ItemNumber call, long dueMillis);

  /** Has a call that blocks a timer sent sooner. */
  void hasten(ItemNumber call);

  /** As {@link #hasten}, for the call of {@link #firstDoubtMillis}. */
  void hastenFirstDoubt();

  /** Returns a time after which no open call was made, though the clock may have been set back. */
  long lastMadeMillis();
}
