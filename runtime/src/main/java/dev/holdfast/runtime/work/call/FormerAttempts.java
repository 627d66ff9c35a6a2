package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.queue.ItemNumber;

/**
 * A2: what a lane knows of the attempts that an earlier activation began, before a stuck turn was
 * given up. The calls' thread has missed none of their outcomes, and passes each on, so they cause
 * no doubt. Timers wait for them as for the lane's own. For the object's worker.
 */
final class FormerAttempts {
  private final ItemNumber through;
  private boolean awaitsOldNews;
  private boolean mayBeUnderWay;

  /** They were at calls up to that number. */
  FormerAttempts(ItemNumber through) {
    this.through = through;
  }

  /** Has those that are under way report to {@code heir}, if there can be any. */
  void adopt(Dispatcher dispatcher, Caller heir) {
    if (through.count() > 0) {
      awaitsOldNews = true;
      mayBeUnderWay = true;
      dispatcher.adopt(heir);
    }
  }

  /** Returns whether outcomes may still be on their way from the former mailbox to this one. */
  boolean awaitsOldNews() {
    return awaitsOldNews;
  }

  void onOldNews() {
    awaitsOldNews = false;
  }

  void onAllEnded() {
    mayBeUnderWay = false;
  }

  boolean mayBeUnderWay() {
    return awaitsOldNews || mayBeUnderWay;
  }

  /** Returns whether any earlier activation or owner may have made an attempt at this call. */
  boolean mayHaveTried(ItemNumber call) {
    return !call.isAfter(through);
  }
}
