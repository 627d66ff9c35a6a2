package dev.holdfast.runtime.call;

/**
 * All of a node's attempts at one destination that {@link Doubts} are waiting for. When they are
 * many, they queue for connections or at the service, whichever shards they come from. So while a
 * crowd is being answered, the silence about one of its calls says nothing. For the loop only.
 */
final class Crowd {
  private static final int SIZE_MIN = 128;

  private int size;
  private long movingUntilNanos;

  Crowd(long nowNanos) {
    movingUntilNanos = nowNanos;
  }

  void grow(int change) {
    size += change;
  }

  /** One of the attempts has been answered, and the next is worth awaiting until then. */
  void onAnswer(long untilNanos) {
    if (size >= SIZE_MIN) {
      movingUntilNanos = untilNanos;
    }
  }

  boolean isMoving(long nowNanos) {
    return nowNanos - movingUntilNanos < 0;
  }
}
