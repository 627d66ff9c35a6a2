package dev.holdfast.runtime.work.call;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the attempts that one object's backlog has under way, by how fast the object handles their
 * answers. A service that has recovered can answer far faster. The object's timers would then wait
 * behind seconds' worth of answers, and all its requests behind the timers.
 *
 * <p>For the calls' thread, but where a method says otherwise.
 */
final class BacklogWindow {
  /** Enough for a busy object's ordinary retries. More would cost one that is full its requests. */
  private static final int SIZE_MIN = 128;

  /** Below this it doubles in a round trip, so that a moment's delay does not slow it for long. */
  private static final int SIZE_USUAL = 512;

  private static final int FIRST_SIZE = 2 * SIZE_USUAL;

  /**
   * Answers stand back for requests, so an object whose answers wait this long has no time to
   * spare. Their number would not show that, since they come in bursts.
   */
  private static final long WAIT_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(10);

  /** Calls that can be saved are sent within about this part of their time-out. */
  private static final int TIME_OUT_PART = 5;

  // For each answer, and so by these parts of its size in a round trip.
  private static final double GROWTH = 0.125;
  private static final double SHRINKAGE = 0.5;

  private final AtomicLong handled = new AtomicLong();
  private long answered;
  private double size = FIRST_SIZE;
  private volatile long assured;
  private volatile long answerMillis;
  private int underWay;

  // How many answers had come at the last check, and whether the object was behind then.
  private long answeredAtCheck;
  private long checkedAtNanos;
  private boolean isBehind;

  boolean isFull() {
    return underWay >= size;
  }

  /** For any thread: returns how many attempts {@link #isAssured} allows. */
  long assured() {
    return assured;
  }

  /** Returns whether a call that can be saved waits neither for spare time nor for spare slots. */
  boolean isAssured() {
    return underWay < assured;
  }

  /**
   * For the object's worker: sets how many calls can beat their time-outs if they go soon. Those
   * time-outs would cost the object more than the answers do.
   */
  void setSavable(double calls, long timeOutMillis) {
    double roundTrips =
        Math.max(1, (double) timeOutMillis / TIME_OUT_PART / Math.max(1, answerMillis));
    // Rounded, so that the calls' thread seldom sees it change.
    long attempts = (long) (calls / roundTrips) / SIZE_MIN * SIZE_MIN;
    if (assured != attempts) {
      assured = attempts;
    }
  }

  void addUnderWay(int change) {
    underWay += change;
  }

  void onAnswer(boolean isToBacklog, long usualAnswerNanos, long nowNanos) {
    if (answered == 0 || nowNanos - checkedAtNanos >= WAIT_NANOS_MAX) {
      isBehind = handled.get() < answeredAtCheck;
      answeredAtCheck = answered;
      checkedAtNanos = nowNanos;
      answerMillis = TimeUnit.NANOSECONDS.toMillis(usualAnswerNanos);
    }
    answered++;
    if (!isToBacklog) {
      return;
    }
    if (isBehind) {
      size = Math.max(SIZE_MIN, size - SHRINKAGE);
    } else if (underWay >= size / 2) {
      size += size < SIZE_USUAL ? 1 : GROWTH;
    }
  }

  /** For the object's worker. */
  void onHandled() {
    handled.setRelease(handled.getPlain() + 1);
  }
}
