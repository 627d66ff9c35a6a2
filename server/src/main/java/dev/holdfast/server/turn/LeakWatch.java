package dev.holdfast.server.turn;

import static dev.holdfast.server.turn.StoppableThread.KEPT_BYTES_MAX;
import static dev.holdfast.server.turn.StoppableThread.keptBytes;

import dev.holdfast.server.process.HeapReserve;
import java.time.Duration;

/**
 * Notices that far more survives collections than a node's budgets allow. If the application's
 * static fields hold it, only a reload frees it.
 */
final class LeakWatch {
  /** A heap that a reload has not emptied is not the application's leak, and gets no second one. */
  private static final long ROOMY_BYTES = CheckedThread.HEAP_BYTES / 2;

  private static final long BETWEEN_COLLECTIONS_NANOS = Duration.ofSeconds(2).toNanos();

  private boolean wasRoomy;
  private boolean awaitsEffect;
  private long collectedAtNanos = System.nanoTime() - BETWEEN_COLLECTIONS_NANOS;

  /** Returns true once each time that the heap has gone from half empty to nearly full. */
  boolean hasHeapFilled() {
    wasRoomy |= keptBytes() < ROOMY_BYTES;
    boolean seemsFilled = wasRoomy && keptBytes() > KEPT_BYTES_MAX;
    if (!(seemsFilled || awaitsEffect)
        || System.nanoTime() - collectedAtNanos < BETWEEN_COLLECTIONS_NANOS) {
      return false;
    }
    System.gc(); // Much of the old generation may be garbage, as the last load is.
    collectedAtNanos = System.nanoTime();
    boolean hasFilled = seemsFilled && keptBytes() > KEPT_BYTES_MAX - HeapReserve.BYTES;
    wasRoomy &= !hasFilled;
    awaitsEffect = hasFilled;
    return hasFilled;
  }
}
