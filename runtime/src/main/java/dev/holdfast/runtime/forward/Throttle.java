package dev.holdfast.runtime.forward;

import dev.holdfast.runtime.forward.Outcome.Refused;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns an overloaded object's crowd away at the node where it comes in, so that the owner's time
 * goes to the requests that it accepts. This is the adaptive throttle of Google's SRE book, with
 * tokens in place of chance.
 *
 * <p>Only the owner decides that an object is overloaded. Once it has refused a request, each of
 * its answers earns this node some passes, and each request needs one. So the owner is always
 * offered somewhat more than it takes, and the passes multiply as soon as it has room again.
 *
 * <p>Refusals are earned in the same way, and a request waits for whichever comes first. Clients
 * that ignore {@code Retry-After} would otherwise spin, and take the cores that the owner needs.
 */
final class Throttle {
  private static final double PASSES_PER_ANSWER = 1.5;
  private static final double REFUSALS_PER_ANSWER = 1.5;

  /**
   * What a tick earns, in answers, so that an object which has refused everything is still asked.
   */
  private static final int ANSWERS_PER_TICK = 4;

  /** The tokens of each kind that can be saved up. */
  private static final int TOKENS_MAX = 256;

  private static final int OBJECTS_MAX = 1024;
  private static final long WAIT_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Refused THROTTLED = new Refused(Refusal.THROTTLED);

  private final Map<ObjectAddress, Bucket> buckets = new LinkedHashMap<>();
  private final long waitingBytesMax;
  private final Consumer<Invocation> onward;
  private long waitingBytes;
  private int waitingCount;
  private long nowNanos;

  /** {@code onward} takes the invocations that may go to their owners. */
  Throttle(long waitingBytesMax, Consumer<Invocation> onward) {
    this.waitingBytesMax = waitingBytesMax;
    this.onward = onward;
  }

  /** Passes an invocation on or refuses it, now or at a later {@link #drain}. */
  void offer(Invocation invocation) {
    Bucket bucket = bucketFor(invocation);
    if (bucket == null) {
      onward.accept(invocation);
    } else if (waitingBytes + invocation.weightBytes > waitingBytesMax) {
      invocation.done.accept(THROTTLED);
    } else {
      invocation.startedAtNanos = nowNanos;
      waitingBytes += invocation.weightBytes;
      waitingCount++;
      bucket.waiting.add(invocation);
    }
  }

  /** Hears what the owner has said of an invocation. */
  void onOutcome(Invocation invocation, Outcome outcome) {
    if (outcome instanceof Refused(Refusal reason) && reason != Refusal.CANCELLED) {
      onRefused(invocation.object, reason);
    } else {
      Bucket bucket = bucketFor(invocation);
      if (bucket != null) {
        bucket.earn(1);
      }
    }
  }

  /** Spends the tokens that there are on the invocations that wait. */
  void drain() {
    if (waitingCount > 0) {
      List.copyOf(buckets.values()).forEach(Bucket::drain);
    }
  }

  /** A verdict lapses with its owner, which may have been paused and not overloaded at all. */
  void forget(Predicate<ObjectAddress> moved) {
    liftIf(bucket -> moved.test(bucket.object));
  }

  void tick(long now) {
    nowNanos = now;
    if (!buckets.isEmpty()) {
      buckets.values().forEach(bucket -> bucket.earn(ANSWERS_PER_TICK));
      liftIf(bucket -> now - bucket.refusedAtNanos > MEMORY_NANOS);
    }
  }

  long waitingBytes() {
    return waitingBytes;
  }

  int waitingCount() {
    return waitingCount;
  }

  private @Nullable Bucket bucketFor(Invocation invocation) {
    Bucket bucket = buckets.isEmpty() || invocation.urgent ? null : buckets.get(invocation.object);
    return bucket != null && (invocation.mayWrite || !bucket.writesOnly) ? bucket : null;
  }

  private void onRefused(ObjectAddress object, Refusal reason) {
    if (buckets.size() < OBJECTS_MAX || buckets.containsKey(object)) {
      Bucket bucket = buckets.computeIfAbsent(object, Bucket::new);
      bucket.refusedAtNanos = nowNanos;
      bucket.writesOnly = reason == Refusal.OUTBOX_FULL;
    }
  }

  private void liftIf(Predicate<Bucket> isOver) {
    for (Bucket bucket : buckets.values().stream().filter(isOver).toList()) {
      buckets.remove(bucket.object);
      while (!bucket.waiting.isEmpty()) {
        onward.accept(bucket.take());
      }
    }
  }

  /** One object's tokens, and the invocations that wait for them. */
  private final class Bucket {
    final ObjectAddress object;
    final ArrayDeque<Invocation> waiting = new ArrayDeque<>();
    double passes = TOKENS_MAX;
    double refusals = TOKENS_MAX;
    long refusedAtNanos;

    /** An object whose outbox is full still has time for reads and messages. */
    boolean writesOnly;

    Bucket(ObjectAddress object) {
      this.object = object;
    }

    void earn(int answers) {
      passes = Math.min(passes + answers * PASSES_PER_ANSWER, TOKENS_MAX);
      refusals = Math.min(refusals + answers * REFUSALS_PER_ANSWER, TOKENS_MAX);
    }

    void drain() {
      // An outcome may be told inline, and its sender may then offer another invocation.
      for (int left = waiting.size(); left > 0 && !waiting.isEmpty(); left--) {
        if (passes >= 1) {
          passes--;
          onward.accept(take());
        } else if (refusals >= 1 || nowNanos - waiting.element().startedAtNanos >= WAIT_NANOS_MAX) {
          refusals = Math.max(0, refusals - 1);
          take().done.accept(THROTTLED);
        } else {
          return;
        }
      }
    }

    Invocation take() {
      Invocation oldest = waiting.remove();
      waitingBytes -= oldest.weightBytes;
      waitingCount--;
      return oldest;
    }
  }
}
