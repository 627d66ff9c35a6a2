package dev.holdfast.runtime.serving.feed;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes that lead up to a {@link Mirror}'s copy, for watchers that have yet to see them.
 *
 * <p>They are kept as bytes, and decoded for each message: a busy feed's history would be a million
 * objects for the collector to trace and move, which costs more than decoding does. But laggards
 * come in waves, so the old changes that one of them has had decoded stay, weakly, for the next.
 */
final class History {
  private static final long KEPT_NANOS = 20_000_000_000L;

  /**
   * No watcher that keeps up needs older changes. Newer ones must not be kept even weakly, since a
   * young collection takes every reference for a strong one.
   */
  private static final long LAGGING_NANOS = 3_000_000_000L;

  private static final WeakReference<List<Object>> NOT_DECODED = new WeakReference<>(null);

  /** The part of a push that follows {@code from}, as far as {@code through}. */
  private static final class Step {
    final Push push;
    final long from;
    final long through;
    final long atNanos;
    WeakReference<List<Object>> decoded = NOT_DECODED;

    Step(Push push, long from, long through, long atNanos) {
      this.push = push;
      this.from = from;
      this.through = through;
      this.atNanos = atNanos;
    }
  }

  private final ArrayDeque<Step> steps = new ArrayDeque<>();
  private int bytes;

  /** Adds a step, and forgets the oldest of those before it that do not fit. */
  void add(Push push, long from, long through, long atNanos, int bytesMax) {
    steps.add(new Step(push, from, through, atNanos));
    bytes += push.changes().length;
    while (steps.size() > 1
        && (bytes > bytesMax || atNanos - steps.getFirst().atNanos > KEPT_NANOS)) {
      bytes -= steps.removeFirst().push.changes().length;
    }
  }

  boolean isEmpty() {
    return steps.isEmpty();
  }

  /** Returns the same steps, for another load of the application to decode. */
  History undecoded() {
    var same = new History();
    steps.forEach(it -> same.add(it.push, it.from, it.through, it.atNanos, Integer.MAX_VALUE));
    return same;
  }

  /** Returns the lowest version from which a watcher can go on. There must be a step. */
  long start() {
    return steps.getFirst().from;
  }

  /** Returns the size of the changes as they were pushed. */
  int bytes() {
    return bytes;
  }

  /** Returns roughly how much memory it takes. */
  long weightBytes() {
    return 2L * bytes;
  }

  /** Decoding runs the application's code. A watcher's version always lies between two steps. */
  List<Object> changesAfter(long version, Encoding encoding) {
    var missed = new ArrayList<Step>();
    for (Step step : steps.reversed()) {
      if (step.from < version) {
        break;
      }
      missed.add(step);
    }
    var changes = new ArrayList<>((int) (steps.getLast().through - version));
    missed.reversed().forEach(step -> changes.addAll(changesOf(step, encoding)));
    return changes;
  }

  private List<Object> changesOf(Step step, Encoding encoding) {
    List<Object> changes = step.decoded.get();
    if (changes == null) {
      changes = encoding.changes(step.push, step.from, step.through);
      if (steps.getLast().atNanos - step.atNanos > LAGGING_NANOS) {
        step.decoded = new WeakReference<>(changes);
      }
    }
    return changes;
  }
}
