package dev.holdfast.runtime.call;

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

  /**
   * Recent calls keep this many, however busy their object is. They may still beat their time-outs,
   * which would cost it more than their answers do.
   */
  private static final int SIZE_FIRST = 2 * SIZE_USUAL;

  private static final long RECENT_MILLIS = 10_000;

  /**
   * Answers stand back for requests, so an object whose answers wait this long has no time to
   * spare. Their number would not show that, since they come in bursts.
   */
  private static final long WAIT_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(10);

  // For each answer, and so by these parts of its size in a round trip.
  private static final double GROWTH = 0.125;
  private static final double SHRINKAGE = 0.5;

  private final AtomicLong handled = new AtomicLong();
  private long answered;
  private double size = SIZE_FIRST;
  private int underWay;

  // How many answers had come at the last check, and whether the object was behind then.
  private long answeredAtCheck;
  private long checkedAtNanos;
  private boolean isBehind;

  boolean isFull() {
    return underWay >= size;
  }

  void addUnderWay(int change) {
    underWay += change;
  }

  void onAnswer(boolean isToBacklog, long callAgeMillis, long nowNanos) {
    if (answered == 0 || nowNanos - checkedAtNanos >= WAIT_NANOS_MAX) {
      isBehind = handled.get() < answeredAtCheck;
      answeredAtCheck = answered;
      checkedAtNanos = nowNanos;
    }
    answered++;
    if (!isToBacklog) {
      return;
    }
    if (isBehind) {
      size = Math.max(callAgeMillis < RECENT_MILLIS ? SIZE_FIRST : SIZE_MIN, size - SHRINKAGE);
    } else if (underWay >= size / 2) {
      size += size < SIZE_USUAL ? 1 : GROWTH;
    }
  }

  /** For the object's worker. */
  void onHandled() {
    handled.setRelease(handled.getPlain() + 1);
  }
}
