package dev.holdfast.runtime.call;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the attempts that one object's backlog has under way, by how fast the object handles their
 * answers. A service that has recovered can answer far faster. The object's timers would then wait
 * behind seconds' worth of answers, and all its requests behind the timers.
 *
 * <p>For the calls' thread, but where a method says otherwise.
 */
final class BacklogWindow {
  private static final int SIZE_MIN = 512;

  /** An object with more answers than this in its mailbox is falling behind. */
  private static final int UNHANDLED_MAX = 256;

  // For each answer, and so by these parts of its size in a round trip.
  private static final double GROWTH = 0.125;
  private static final double SHRINKAGE = 0.5;

  private final AtomicLong handled = new AtomicLong();
  private long answered;
  private double size = 2 * SIZE_MIN;
  private int underWay;

  boolean isFull() {
    return underWay >= size;
  }

  void addUnderWay(int change) {
    underWay += change;
  }

  void onAnswer(boolean isToBacklog) {
    answered++;
    if (!isToBacklog) {
      return;
    }
    if (answered - handled.get() > UNHANDLED_MAX) {
      size = Math.max(SIZE_MIN, size - SHRINKAGE);
    } else if (underWay >= size / 2) {
      size += GROWTH;
    }
  }

  /** For the object's worker. */
  void onHandled() {
    handled.setRelease(handled.getPlain() + 1);
  }
}
