package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.port.ObjectRequest;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays the refusal of a request that an object with a full backlog or disk has refused before.
 * That costs no credit, since the object must go on answering reads and other callers. But it takes
 * a turn, so clients that ignore {@code Retry-After} would take the time that the object needs.
 */
final class RepeatedRefusals {
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int REMEMBERED_BITS = 18;

  private record Delayed(Runnable refusal, long sinceNanos) {}

  private final ArrayDeque<Delayed> delayed = new ArrayDeque<>(0);

  /** The hashes of keys that were refused. A collision only changes when a client is told. */
  private int[] refused = {};

  /** Runs a request's refusal, now or later. */
  void add(@Nullable ObjectRequest request, Runnable refusal, long nowNanos) {
    String key = request != null && request.mayHaveDuplicates() ? request.idempotencyKey() : null;
    if (key != null && isRepeat(key.hashCode())) {
      delayed.add(new Delayed(refusal, nowNanos));
    } else {
      refusal.run();
    }
  }

  void tick(long nowNanos) {
    while (!delayed.isEmpty() && nowNanos - delayed.element().sinceNanos >= DELAY_NANOS) {
      delayed.remove().refusal.run();
    }
  }

  private boolean isRepeat(int hash) {
    if (refused.length == 0) {
      refused = new int[1 << REMEMBERED_BITS];
    }
    // Fibonacci hashing, since keys that count upward have hashes that do.
    int slot = (hash * 0x9E3779B9) >>> (Integer.SIZE - REMEMBERED_BITS);
    boolean isRepeat = refused[slot] == hash;
    refused[slot] = hash;
    return isRepeat;
  }
}
