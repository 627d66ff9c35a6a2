package dev.holdfast.runtime.call;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;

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
   * Answers stand back for requests, so an object whose answers wait this long has no time to
   * spare. Their number would not show that, since they come in bursts.
   */
  private static final long WAIT_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(10);

  // For each answer, and so by these parts of its size in a round trip.
  private static final double GROWTH = 0.125;
  private static final double SHRINKAGE = 0.5;

  private final AtomicLong handled = new AtomicLong();
  private long answered;
  private double size = 1024;
  private int underWay;

  // How many answers had come at the last check, and whether the object was behind then.
  private long answeredAtCheck;
  private long checkedAtNanos;
  private boolean isBehind;

  private final LongUnaryOperator busyNanosAt;
  private long spanBeganNanos;
  private long busyNanosBeforeSpan;
  private boolean isBusy;
  static final double BUSY_MAX = 0.75;

  BacklogWindow(LongUnaryOperator busyNanosAt) {
    this.busyNanosAt = busyNanosAt;
  }

  boolean isFull() {
    return underWay >= size;
  }

  void addUnderWay(int change) {
    underWay += change;
  }

  void onAnswer(boolean isToBacklog, long nowNanos) {
    if (answered == 0 || nowNanos - checkedAtNanos >= WAIT_NANOS_MAX) {
      isBehind = handled.get() < answeredAtCheck;
      answeredAtCheck = answered;
      checkedAtNanos = nowNanos;
    }
    answered++;
    if (!isToBacklog) {
      return;
    }
    if (nowNanos - spanBeganNanos >= 40_000_000) {
      long busyNanos = busyNanosAt.applyAsLong(nowNanos);
      isBusy = busyNanos - busyNanosBeforeSpan > BUSY_MAX * (nowNanos - spanBeganNanos);
      busyNanosBeforeSpan = busyNanos;
      spanBeganNanos = nowNanos;
    }
    if (isBehind || (isBusy && size > SIZE_USUAL)) {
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
