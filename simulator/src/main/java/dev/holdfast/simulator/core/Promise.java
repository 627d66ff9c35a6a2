package dev.holdfast.simulator.core;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The invariants, by name. The first four are Holdfast's promises, as outsiders can test them. */
public enum Promise {
  /** A write is saved once any output that depends on it has been released. */
  SAVED_WRITES_SURVIVE,
  /** No client, service or object sees the effect of a write that is later lost. */
  NOBODY_SEES_A_LOST_WRITE,
  /** An object has one write order, and a client sees all that was released to anyone before. */
  ONE_ORDER_AND_FRESH_ANSWERS,
  /** Without a majority, a request is delayed or refused. */
  NO_ANSWER_WITHOUT_A_MAJORITY,

  /** Only the run that claimed an epoch serves it, and only once. */
  ONE_OWNER_FOR_EACH_EPOCH,
  /** Whatever is called committed, or is released, is synced on a majority of the disks. */
  RELEASED_MEANS_SYNCED,
  /** A position's committed entry, and the state that it leads to, are the same everywhere. */
  REPLICAS_AGREE,

  /** A request takes effect at most once, and its repeats get the first answer. */
  IDEMPOTENCY,
  /** Every answer is the one that Larkfield's contract gives at the answer's version. */
  RIGHT_ANSWERS,
  /** Each hold is charged under one key, and refunded under one if it expires or is released. */
  CHARGED_ONCE,
  /** Each paid hold reaches its account exactly once, and one show's in order. */
  TICKETS_ONCE_IN_ORDER,
  /** A hold whose charge got a 200 in time never expires, whatever becomes of that 200. */
  ANSWERED_HOLDS_NEVER_EXPIRE,
  /** Any other expires: never early, and at most a second late unless its charge is in doubt. */
  HOLDS_EXPIRE_ON_TIME,
  /** A watcher's map equals the show's at each version, and reaches the newest. */
  WATCHERS_FOLLOW,
  /** Nothing of a deleted object reaches its successor, and nothing that it sent is lost. */
  DELETED_MEANS_GONE,

  /** After an accepted loss, all that objects send each other arrives once and in order. */
  MESSAGES_OUTLIVE_A_LOSS,
  /** Each moment of a continuous backup is a consistent cut, and the backup catches up. */
  EVERY_MOMENT_RESTORES,
  /**
   * Whatever the clocks do, a date gives a moment with all that was saved by then, or is refused,
   * and no moment leaves the retention early.
   */
  DATES_ARE_TRUE,
  /** A socket's writes, and what they send, happen once and in order. Its close is handled once. */
  SOCKETS,
  /**
   * Every repeat gets one final reply, and a call that took effect is never said to have failed.
   */
  WAITING_REPLIES,
  /** A turn reads what plain maps would hold, and is given only events that are still owed. */
  TURNS_MATCH_THE_MODEL,
  /** No attempt begins after a deadline or a cancellation, and "no effect" is true. */
  CALLS_STOP_WHEN_TOLD,
  /** Wake rows and listings always agree with the rows that they describe. */
  SUMMARIES_ARE_TRUE,
  /** A cluster with nothing to do runs no turns, holds no room, and has an alarm for all work. */
  COMES_TO_REST,
  /** No node fails a check of its own, throws, or breaks the contract of a port. */
  NODES_STAY_SOUND,
  /** Requests are answered during a fault that the promises say does not stop them. */
  SERVICE_GOES_ON,
  /** A load that the cluster carried before a fault is soon carried as well again after it. */
  BACKLOG_DRAINS,
  /**
   * Once the faults stop, no move is left that would spread a shard over more zones or machines.
   */
  COPIES_SPREAD_OUT,
  /** Once the faults stop, requests are answered and every shard returns to full strength. */
  PROGRESS;

  public void check(boolean kept, Supplier<String> how) {
    if (!kept) {
      throw broken(how.get());
    }
  }

  public Broken broken(String how) {
    return new Broken(this, how, null);
  }

  public Broken broken(String how, Throwable cause) {
    return new Broken(this, how, cause);
  }

  /** Ends a simulation. It is an error, so that no handler in the code under test swallows it. */
  public static final class Broken extends AssertionError {
    private final Promise promise;

    private Broken(Promise promise, String how, @Nullable Throwable cause) {
      super(promise + ": " + how, cause);
      this.promise = promise;
    }

    public Promise promise() {
      return promise;
    }
  }
}
