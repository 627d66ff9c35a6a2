package dev.holdfast.runtime.call;

import dev.holdfast.runtime.state.Life;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One shard's calls that are in {@link Doubt}. Nothing here is stored, since to the next owner
 * every open call is inherited. A doubt ends only with its call. Any thread may use this.
 */
final class Doubts {
  private final DoubtedCallers callers = new DoubtedCallers();

  /** A bit for each of this tenure's calls, by its number, in the words that have any bit set. */
  private final Map<Doubt, Map<Long, Long>> own = new EnumMap<>(Doubt.class);

  /** Nearly always 0, and then nobody takes the lock. */
  private volatile long count;

  long count() {
    return count;
  }

  /** Counts a call that needs no bit, because it is inherited or its answer is parked. */
  synchronized void add(StoredCall call) {
    callers.add(call);
    count++;
  }

  synchronized void remove(StoredCall call) {
    callers.remove(call);
    count--;
  }

  /** Puts one of this tenure's calls in doubt, unless it is already. The call must be open. */
  synchronized void addOwn(StoredCall call, long number, Doubt cause) {
    if (ofOwn(number) == null) {
      own.computeIfAbsent(cause, _ -> new HashMap<>())
          .merge(number / Long.SIZE, bitOf(number), (a, b) -> a | b);
      add(call);
    }
  }

  void removeOwn(StoredCall call, long number) {
    Doubt cause = ofOwn(number);
    if (cause != null) {
      synchronized (this) {
        long bit = bitOf(number);
        Objects.requireNonNull(own.get(cause))
            .computeIfPresent(number / Long.SIZE, (_, bits) -> bits == bit ? null : bits & ~bit);
        remove(call);
      }
    }
  }

  @Nullable Doubt ofOwn(long number) {
    if (count == 0) {
      return null;
    }
    synchronized (this) {
      for (var cause : own.entrySet()) {
        if ((cause.getValue().getOrDefault(number / Long.SIZE, 0L) & bitOf(number)) != 0) {
          return cause.getKey();
        }
      }
      return null;
    }
  }

  Verdict ofCallsMadeBy(Life caller, long millis) {
    if (count == 0) {
      return Verdict.CLEAR;
    }
    synchronized (this) {
      return callers.ofCallsMadeBy(caller, millis);
    }
  }

  private static long bitOf(long number) {
    return 1L << (number % Long.SIZE);
  }
}
