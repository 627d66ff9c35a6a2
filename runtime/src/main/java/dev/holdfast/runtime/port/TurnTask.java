package dev.holdfast.runtime.port;

import java.util.concurrent.TimeUnit;

/** A worker's task that runs an object's turns, as a pool that can stop or pause them sees it. */
public interface TurnTask extends Runnable {
  /** A greedy turn goes on after this long, even if no log could record it. */
  long GREEDY_WAIT_NANOS_MAX = TimeUnit.SECONDS.toNanos(2);

  /**
   * Returns whether nobody would notice a short delay before it starts. That may cease to be so
   * while it is queued. Any thread may ask.
   */
  default boolean canWait() {
    return false;
  }

  /** Returns how many turns it has run. While it runs on another thread, that may be too few. */
  default long turns() {
    return 0;
  }

  /** Returns whether its owner has been fenced, so that nothing it does counts. Any thread. */
  boolean isFenced();

  /**
   * Returns roughly how much memory it keeps alive if its object was stopped and its turn given up,
   * or else 0. Any thread may ask.
   */
  long givenUpBytes();

  /**
   * Says that the present turn has allocated much of the heap. Call it within that turn, and wait
   * for {@code proceed}: by then the next owner will know whom to blame if the heap runs out.
   */
  void onGreedy(Runnable proceed);

  /**
   * Says that the present turn's thread is wanted back. The reload that comes first must then fail
   * the turn, since a repeat would block again. Any thread may call it.
   */
  default void beforeInterrupt() {}
}
