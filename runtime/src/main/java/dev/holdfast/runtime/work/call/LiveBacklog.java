package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.queue.ItemNumber;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A5: where a lane's backlog has calls that may still beat their time-outs. Those go first, oldest
 * first. Once a time-out overtakes them, the next few would come too late as well, and are left for
 * later. This only changes an order, so it is kept in memory, and is not undone with a turn. For
 * the object's worker.
 */
final class LiveBacklog {
  /** So much of it is given up when it is overtaken, as a head start for the rest. */
  private static final int GIVEN_UP_PART = 4;

  /** An object whose time-outs fire later than this has no time to spare for a while. */
  private static final long LATE_MILLIS = 100;

  private static final long WHILE_MILLIS = 1_000;

  /** Null while it is empty. */
  private @Nullable ItemNumber first;

  private ItemNumber last = ItemNumber.NONE;
  private boolean isOvertaken;
  private long wasLateAtMillis;

  /** About how many timed calls have been put off lately, as of a time. It fades slowly. */
  private double savable;

  private long countedAtMillis;

  /** Returns whether calls must go by {@link #send}, since older ones are too late. */
  boolean isOvertaken() {
    return isOvertaken;
  }

  /**
   * Returns whether its object has no time to save the calls that are left. After so long, an
   * answer costs more than the time-out that it prevents, and requests would wait for both.
   */
  boolean lacksTime(long nowMillis) {
    return isOvertaken && Math.abs(nowMillis - wasLateAtMillis) < WHILE_MILLIS;
  }

  boolean hasUnread() {
    return first != null;
  }

  /** If not, any backlog that the lane has was there before its object was loaded. */
  boolean hasHadCalls() {
    return !last.equals(ItemNumber.NONE);
  }

  void add(ItemNumber call) {
    first = first == null || first.isAfter(call) ? call : first;
    last = call.isAfter(last) ? call : last;
  }

  /** A new call has failed, or has joined the backlog without an attempt. */
  void countSavable(long nowMillis, long timeOutMillis) {
    savable = savable(nowMillis, timeOutMillis) + (isOvertaken ? 0 : 1);
    countedAtMillis = nowMillis;
  }

  /** Returns about how many calls must be sent soon. It stands still while it is overtaken. */
  double savable(long nowMillis, long timeOutMillis) {
    double age = (double) Math.abs(nowMillis - countedAtMillis) / Math.max(1, timeOutMillis);
    return isOvertaken ? savable : savable * Math.max(0, 1 - age / 2);
  }

  /** The time-out of a call has fired. Those of all earlier calls are taken to have, too. */
  void onTimedOut(ItemNumber call, long dueMillis, long nowMillis) {
    wasLateAtMillis = nowMillis - dueMillis > LATE_MILLIS ? nowMillis : wasLateAtMillis;
    if (first != null && !first.isAfter(call)) {
      // That pace keeps ahead of the time-outs, and a flood would stop the object's requests.
      savable /= isOvertaken ? 1 : 2;
      isOvertaken = true;
      long givenUp = call.ownership() == last.ownership() ? (last.count() - call.count()) : 0;
      forgetThrough(new ItemNumber(call.ownership(), call.count() + givenUp / GIVEN_UP_PART));
    }
  }

  void forgetThrough(ItemNumber call) {
    if (!last.isAfter(call)) {
      forgetAll();
    } else if (first != null && !first.isAfter(call)) {
      first = call.next();
    }
  }

  void forgetAll() {
    first = null;
    isOvertaken = false;
  }

  /**
   * {@code sender} gets a first and a last number, and returns where to go on, unless it is done.
   */
  void send(BiFunction<ItemNumber, ItemNumber, Optional<ItemNumber>> sender) {
    first = first == null ? null : sender.apply(first, last).orElse(null);
    if (first == null) {
      forgetAll();
    }
  }
}
