package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Outbox;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * A5: where a lane's backlog has calls that may still beat their time-outs. A backlog goes oldest
 * first until a time-out overtakes it. From then on its oldest calls are too late, and its newest
 * have the best chance, so those go first. This only changes an order, so it is kept in memory, and
 * is not undone with a turn. For the object's worker.
 */
final class LiveBacklog {
  private static final int PAGES_MAX = 2048;

  private final ArrayDeque<Page> pages = new ArrayDeque<>(0);
  private boolean isOvertaken;
  private boolean hasHadCalls;

  /** About how many timed calls have been put off lately, as of a time. It fades slowly. */
  private double savable;

  private long countedAtMillis;

  /** The lowest and the highest of some calls that joined the backlog one after another. */
  private record Page(ItemNumber first, ItemNumber last, int calls) {
    Page with(ItemNumber call) {
      return new Page(
          first.isAfter(call) ? call : first, call.isAfter(last) ? call : last, calls + 1);
    }

    Page from(ItemNumber call) {
      return call.isAfter(first) ? new Page(call, last, calls) : this;
    }
  }

  /** Returns whether calls must go by {@link #sendNewest}. */
  boolean isOvertaken() {
    return isOvertaken && !pages.isEmpty();
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** If not, any backlog that the lane has was there before its object was loaded. */
  boolean hasHadCalls() {
    return hasHadCalls;
  }

  void add(ItemNumber call) {
    hasHadCalls = true;
    boolean fits = !pages.isEmpty() && pages.getLast().calls < Outbox.PAGE_ROWS;
    pages.add(fits ? pages.removeLast().with(call) : new Page(call, call, 1));
    if (pages.size() > PAGES_MAX) {
      pages.removeFirst();
    }
  }

  /** A new call has failed, or has joined the backlog without an attempt. */
  void countSavable(long nowMillis, long timeOutMillis) {
    savable = faded(nowMillis, timeOutMillis) + 1;
    countedAtMillis = nowMillis;
  }

  /** Returns about how many calls must be sent soon. Once it is overtaken, they are too many. */
  long savable(long nowMillis, long timeOutMillis) {
    return isOvertaken ? 0 : (long) faded(nowMillis, timeOutMillis);
  }

  /** The time-out of a call has fired. Those of all earlier calls are taken to have, too. */
  void onTimedOut(ItemNumber call) {
    isOvertaken |= !pages.isEmpty() && !pages.getFirst().first.isAfter(call);
    savable = isOvertaken ? 0 : savable;
    forgetThrough(call);
  }

  void forgetThrough(ItemNumber call) {
    while (!pages.isEmpty() && !pages.getFirst().last.isAfter(call)) {
      pages.removeFirst();
    }
    if (pages.isEmpty()) {
      isOvertaken = false;
    } else {
      pages.addFirst(pages.removeFirst().from(call.next()));
    }
  }

  void forgetAll() {
    pages.clear();
    isOvertaken = false;
  }

  /**
   * {@code sender} gets a first and a last number, and returns where to go on, unless it is done.
   */
  void sendNewest(BiFunction<ItemNumber, ItemNumber, Optional<ItemNumber>> sender) {
    Page page = pages.removeLast();
    sender.apply(page.first, page.last).map(page::from).ifPresent(pages::add);
    isOvertaken = !pages.isEmpty();
  }

  private double faded(long nowMillis, long timeOutMillis) {
    double age = (double) Math.abs(nowMillis - countedAtMillis) / Math.max(1, timeOutMillis) / 2;
    return savable * Math.max(0, 1 - age);
  }
}
