package dev.holdfast.runtime.turn;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns of one object that ran back to back. They share one log entry and pass the gate together
 * (G2). The worker fills a batch under its {@link Batcher}'s lock, and once it is sealed only the
 * loop uses it. It is weighed on the worker, which has just touched all that must be weighed.
 */
final class Batch {
  final List<Event> events = new ArrayList<>();
  final List<Output> outputs = new ArrayList<>();
  final long firstEndedAtNanos;

  /** Null if no turn wrote. */
  byte @Nullable [] entry;

  int writingTurns;
  int failedTurns;
  long eventBytes;
  long outputBytes;

  /** How long its turns took. */
  long busyNanos;

  /** The arrivals that took their place in the object's queue. */
  int queuedArrivals;

  long longestWaitNanos;

  /** Roughly how much memory the object holds after the last turn. */
  long objectBytes;

  /** What the batch is charged until the loop has weighed it. */
  long uncommittedBytes;

  Batch(long firstEndedAtNanos) {
    this.firstEndedAtNanos = firstEndedAtNanos;
  }

  void add(Mailbox.Letter letter, List<Output> emitted, long beganAtNanos, long endedAtNanos) {
    Event event = letter.event();
    events.add(event);
    busyNanos += endedAtNanos - beganAtNanos;
    for (int i = 0; i < emitted.size(); i++) {
      outputs.add(emitted.get(i));
      outputBytes += emitted.get(i).weightBytes();
    }
    longestWaitNanos = Math.max(longestWaitNanos, beganAtNanos - letter.postedAtNanos());
    if (event instanceof Arrival arrival) {
      eventBytes += arrival.weightBytes();
      // An urgent arrival's short wait says nothing of the queue that it has passed.
      if (!arrival.isUrgent()) {
        queuedArrivals++;
      }
    }
  }

  int readingTurns() {
    return events.size() - writingTurns;
  }

  /** Returns whether anyone would notice a delay. */
  boolean isAwaited() {
    if (readingTurns() > 0) {
      return true;
    }
    for (Output output : outputs) {
      if (output.isAwaited()) {
        return true;
      }
    }
    return false;
  }
}
