package dev.holdfast.runtime.work.message;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.queue.Tally;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Bounds a shard's undelivered messages. A full backlog refuses the writes of the heavy senders
 * that filled it, and not of their neighbours. Any thread may use it, but where a method says
 * otherwise.
 */
final class MessageBacklog {
  /** A sender that has this part of the bound is heavy. */
  private static final int HEAVY_PART = 16;

  private final long bound;
  private final long share;
  private final Tally tally;

  /** How many messages each heavy sender has, whether it is still in memory or not. */
  private final Map<ObjectAddress, Long> heavy = new ConcurrentHashMap<>();

  private long fullSinceNanos;

  MessageBacklog(long bound, Tally tally) {
    this.bound = bound;
    this.tally = tally;
    share = Math.max(1, bound / HEAVY_PART);
  }

  long bound() {
    return bound;
  }

  /** Returns whether a sender's writes must be refused. */
  boolean isFullFor(ObjectAddress sender) {
    long all = tally.backlog();
    return all >= bound && (heavy.containsKey(sender) || all - excess() >= bound);
  }

  /** Returns what {@link #onChanged} needs to hear of a sender that has so many messages. */
  long countIfHeavy(long messages) {
    return messages >= share ? messages : 0;
  }

  void onChanged(ObjectAddress sender, long messages) {
    if (messages >= share) {
      heavy.put(sender, messages);
    } else {
      heavy.remove(sender);
    }
  }

  /** For the loop. */
  void tick(long nowNanos) {
    if (tally.backlog() < bound) {
      fullSinceNanos = nowNanos;
    }
  }

  /** For the loop: returns the heavy senders, if their writes are being refused. */
  Stream<StoppedObject> refused(long nowNanos) {
    return heavy.keySet().stream()
        .filter(this::isFullFor)
        .map(it ->
            new StoppedObject(it, StoppedObject.Cause.BACKLOGGED, "", nowNanos - fullSinceNanos));
  }

  /** What the heavy senders have beyond their shares does not count against the others. */
  private long excess() {
    return heavy.values().stream().mapToLong(messages -> messages - share).sum();
  }
}
