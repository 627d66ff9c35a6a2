package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.port.Limits;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps handlers that block or spin from taking all of a node's threads. Any thread may use it.
 *
 * <p>A handler may start another turn only while it is running fewer than are still free (the
 * dynamic threshold of shared-buffer switches). So one handler gets at most half of the places, the
 * next a quarter, and so on, and room is always left for those that return.
 */
final class Bulkhead {
  /** With no more workers than this at work, none is asked which handler it runs. */
  private static final int UNCOUNTED_MAX = 16;

  /** A turn that spins takes a share of the cores from the whole node, and not only a thread. */
  static final int TURNS_WHILE_SPINNING_MAX = 16;

  private final AtomicInteger workers = new AtomicInteger();
  private final Map<String, Integer> turnsByHandler = new HashMap<>();
  private int free = Limits.TURNS_AT_ONCE_MAX - UNCOUNTED_MAX;

  /** A worker starts on an object. Returns whether each of its turns must {@link #enter}. */
  boolean workerArrived() {
    return workers.incrementAndGet() > UNCOUNTED_MAX;
  }

  void workerLeft() {
    workers.decrementAndGet();
  }

  /** Returns whether a turn of this handler may start. If so, call {@link #leave} after it. */
  synchronized boolean enter(String handler, boolean workersSpin) {
    int limit = workersSpin ? Math.min(free, TURNS_WHILE_SPINNING_MAX) : free;
    if (turnsByHandler.getOrDefault(handler, 0) >= limit) {
      return false;
    }
    turnsByHandler.merge(handler, 1, Integer::sum);
    free--;
    return true;
  }

  synchronized void leave(String handler) {
    turnsByHandler.computeIfPresent(handler, (_, turns) -> turns == 1 ? null : turns - 1);
    free++;
  }
}
