package dev.holdfast.runtime.work.message;

import dev.holdfast.runtime.queue.ItemNumber;

/**
 * The messages that one sender has handed over for one receiver. A flight lasts until all of them
 * have their outcomes.
 *
 * @param last the number of the latest to join
 * @param isClosed whether the receiver has open messages that are set aside and not in the flight,
 *     which no later one may pass
 */
record Flight(
    int messages,
    long bytes,
    ItemNumber last,
    boolean isClosed,
    boolean hasSuccess,
    boolean hasFailure) {
  static final Flight NONE = new Flight(0, 0, ItemNumber.NONE, false, false, false);

  private static final int BYTES_MAX = 1 << 20;

  boolean isEmpty() {
    return messages == 0;
  }

  boolean takesMore(int messagesMax) {
    return !isClosed && messages < messagesMax && bytes < BYTES_MAX;
  }

  /** Returns whether it should be filled up from its receiver's queue. */
  boolean runsLow(int messagesMax) {
    return isClosed && !hasFailure && messages <= messagesMax / 2 && bytes < BYTES_MAX / 2;
  }

  Flight with(Outgoing message) {
    long more = bytes + message.weightBytes();
    return new Flight(messages + 1, more, message.number(), isClosed, hasSuccess, hasFailure);
  }

  Flight afterAccepting(Outgoing message) {
    return new Flight(
        messages - 1, bytes - message.weightBytes(), last, isClosed, true, hasFailure);
  }

  Flight afterFailing(Outgoing message) {
    return new Flight(messages - 1, bytes - message.weightBytes(), last, true, hasSuccess, true);
  }

  Flight closed() {
    return new Flight(messages, bytes, last, true, hasSuccess, hasFailure);
  }
}
