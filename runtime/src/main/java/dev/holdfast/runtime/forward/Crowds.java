package dev.holdfast.runtime.forward;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Turns an overloaded object's crowd away at the node where it comes in. A refusal by the owner
 * costs its loop a good part of what an answer does, so a crowd would take that time from the
 * object itself, and from every other shard on that node.
 *
 * <p>Only the owner decides that an object is overloaded. Once it has refused a request, each
 * answer earns a little more than one pass, and each request needs one. So the owner is offered a
 * little more than it takes, whatever that is, and the passes multiply as soon as it has room
 * again.
 */
final class Crowds {
  private static final double PASSES_PER_ANSWER = 1.1;

  /**
   * Once refusals have ceased. Or an object that was held up for a moment would then stand idle.
   */
  private static final double PASSES_PER_ANSWER_WITH_ROOM = 2;

  private static final long CEASED_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** So that an object which has refused everything is still asked. */
  private static final int PASSES_PER_TICK = 2;

  /** So that one stray refusal turns nobody else away. */
  private static final int FIRST_PASSES = 16;

  private static final int PASSES_MAX = 1024;
  private static final int CROWDS_MAX = 1024;
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<ObjectAddress, Crowd> crowds = new LinkedHashMap<>();
  private long nowNanos;

  private static final class Crowd {
    double passes = FIRST_PASSES;
    long refusedAtNanos;

    void earn(double more) {
      passes = Math.min(passes + more, PASSES_MAX);
    }
  }

  /** Returns whether a request may go to the object's owner. */
  boolean admit(ObjectAddress object) {
    Crowd crowd = crowds.isEmpty() ? null : crowds.get(object);
    if (crowd == null) {
      return true;
    }
    if (crowd.passes < 1) {
      return false;
    }
    crowd.passes--;
    return true;
  }

  void onAnswered(ObjectAddress object) {
    Crowd crowd = crowds.isEmpty() ? null : crowds.get(object);
    if (crowd != null) {
      boolean hasRoom = nowNanos - crowd.refusedAtNanos >= CEASED_NANOS;
      crowd.earn(hasRoom ? PASSES_PER_ANSWER_WITH_ROOM : PASSES_PER_ANSWER);
    }
  }

  void onRefused(ObjectAddress object) {
    if (crowds.size() < CROWDS_MAX || crowds.containsKey(object)) {
      crowds.computeIfAbsent(object, _ -> new Crowd()).refusedAtNanos = nowNanos;
    }
  }

  /** A verdict lapses with its owner, which may have been paused and not overloaded at all. */
  void forget(Predicate<ObjectAddress> moved) {
    crowds.keySet().removeIf(moved);
  }

  void tick(long now) {
    nowNanos = now;
    crowds.values().removeIf(crowd -> now - crowd.refusedAtNanos > MEMORY_NANOS);
    crowds.values().forEach(crowd -> crowd.earn(PASSES_PER_TICK));
  }
}
