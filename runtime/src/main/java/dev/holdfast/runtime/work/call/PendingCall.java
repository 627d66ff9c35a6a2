package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.Outbox;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.state.Key;
import org.jspecify.annotations.Nullable;

/** An open call in memory. It is good for one attempt, and is read afresh for the next. */
final class PendingCall extends Outbox.Item {
  private static final int OVERHEAD_BYTES = 256;

  private static final int EXPECTED_KEY_BYTES_MAX = 64;

  private final Caller caller;
  private final StoredCall stored;
  private final Schedule.@Nullable Entry entry;

  private @Nullable Key likelyRow;
  private long likelyTimer;

  /** For the calls' thread: an operator may have it taken out of its turn. */
  private boolean isTaken;

  private boolean wasReviewed;
  private boolean isInWindow;
  private boolean isJustInherited;
  private boolean isOwed;
  private boolean isSent;

  /** The call has ended, or been parked, by some other way than this attempt. */
  private volatile boolean isWithdrawn;

  PendingCall(
      Caller caller,
      ItemNumber number,
      StoredCall stored,
      Schedule.@Nullable Entry entry,
      boolean isBacklog) {
    super(
        number,
        OVERHEAD_BYTES + stored.sizeBytes() + Trouble.of(entry).answer().length,
        entry != null,
        isBacklog);
    this.caller = caller;
    this.stored = stored;
    this.entry = entry;
  }

  Caller caller() {
    return caller;
  }

  StoredCall stored() {
    return stored;
  }

  /** For the object's worker: notes what the turn of its answer will probably read. */
  void expect(@Nullable Key row, long timer) {
    likelyRow = row != null && row.length() <= EXPECTED_KEY_BYTES_MAX ? row : null;
    likelyTimer = timer;
  }

  @Nullable Key likelyRow() {
    return likelyRow;
  }

  long likelyTimer() {
    return likelyTimer;
  }

  /** Returns its entry in the schedule, which it has from its first failure on. */
  Schedule.@Nullable Entry entry() {
    return entry;
  }

  Label label() {
    return stored.label(caller.name());
  }

  void withdraw() {
    isWithdrawn = true;
  }

  /** For the calls' thread: returns whether it still waits for its attempt. */
  boolean isWanted() {
    return !isTaken && isAwaited();
  }

  /** For any thread: returns whether its caller still has a use for an answer. */
  boolean isAwaited() {
    return !isWithdrawn && !caller.isGone();
  }

  /** For the calls' thread: returns whether it was waiting at the last review too. */
  boolean review() {
    boolean before = wasReviewed;
    wasReviewed = true;
    return before;
  }

  /** For the calls' thread: has its attempt count against its caller's window, or no longer. */
  void setInWindow(boolean counts) {
    if (counts != isInWindow) {
      isInWindow = counts;
      caller.window().addUnderWay(counts ? 1 : -1);
    }
  }

  /** For whichever thread has it: adds it to its node's debt. */
  void owe(long timeOutMillis, long nowNanos) {
    isOwed = true;
    caller.debt().add(caller.account(), timeOutMillis, nowNanos);
  }

  /** For the calls' thread, or a turn that is undone: takes it off that debt, if it is on it. */
  void settle() {
    if (isOwed) {
      isOwed = false;
      caller.debt().remove(caller.account(), isSent);
    }
  }

  void markJustInherited() {
    isJustInherited = true;
  }

  /**
   * For the calls' thread: returns whether it counts as new. So does one that has just been
   * inherited, if a time-out may wait for it. In the backlog it would give way to every newer call.
   */
  boolean countsAsNew() {
    if (isJustInherited
        && !isOwed
        && caller.debt().isRecent(caller.millisSince(stored.madeAtMillis()))) {
      owe(Lane.NEVER, caller.nanos());
    }
    return isOwed;
  }

  /** For the calls' thread: returns whether an attempt now would be answered with time to spare. */
  boolean canBeatTimeOut() {
    return caller
        .debt()
        .isInTime(caller.millisSince(stored.madeAtMillis()), caller.timeOutMillis());
  }

  boolean isPastTimeOut() {
    return caller.millisSince(stored.madeAtMillis()) >= caller.timeOutMillis();
  }

  long pauseMillisMax() {
    long ageMillis = caller.millisSince(stored.madeAtMillis());
    return caller.debt().pauseMillisMax(ageMillis, caller.timeOutMillis(), caller.nanos());
  }

  void onSent() {
    if (isOwed && !isSent) {
      isSent = true;
      caller.debt().addSent(caller.account(), 1);
    }
  }

  void take() {
    isTaken = true;
  }

  void putBack() {
    isTaken = false;
  }
}
