package dev.holdfast.runtime.serving.feed;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes that lead up to a {@link Mirror}'s copy, for watchers that have yet to see them.
 *
 * <p>Only the latest, which every watcher needs, are kept decoded. A busy feed's whole history
 * would be a million objects for the collector to trace and move, for the sake of a few laggards.
 * But laggards come in waves, so what one of them has had decoded stays, weakly, for the next.
 */
final class History {
  private static final long KEPT_NANOS = 20_000_000_000L;
  private static final long DECODED_NANOS = 1_000_000_000;
  private static final int DECODED_CHANGE_BYTES = 64;
  private static final WeakReference<List<Object>> NOT_DECODED = new WeakReference<>(null);

  /** The part of a push that follows {@code from}, as far as {@code through}. */
  private static final class Step {
    final Push push;
    final long from;
    final long through;
    final long atNanos;
    WeakReference<List<Object>> decoded = NOT_DECODED;

    /** Keeps {@link #decoded} from the collector while this step is among the latest. */
    @SuppressWarnings("unused")
    @Nullable List<Object> pinned;

    Step(Push push, long from, long through, long atNanos) {
      this.push = push;
      this.from = from;
      this.through = through;
      this.atNanos = atNanos;
    }
  }

  private final ArrayDeque<Step> steps = new ArrayDeque<>();

  /** The last of the steps, which may be kept decoded. */
  private final ArrayDeque<Step> latest = new ArrayDeque<>();

  private int bytes;

  /** Adds a step, and forgets the oldest of those before it that do not fit. */
  void add(Push push, long from, long through, long atNanos, int bytesMax) {
    steps.add(new Step(push, from, through, atNanos));
    latest.add(steps.getLast());
    bytes += push.changes().length;
    while (steps.size() > 1
        && (bytes > bytesMax || atNanos - steps.getFirst().atNanos > KEPT_NANOS)) {
      bytes -= steps.removeFirst().push.changes().length;
    }
    while (latest.getFirst().from < start()
        || atNanos - latest.getFirst().atNanos > DECODED_NANOS) {
      latest.removeFirst().pinned = null;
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
    return isEmpty()
        ? 0
        : 2L * bytes + DECODED_CHANGE_BYTES * (latest.getLast().through - latest.getFirst().from);
  }

  /** Decoding runs the application's code. A watcher's version always lies between two steps. */
  List<Object> changesAfter(long version, Encoding encoding) {
    var changes = new ArrayList<>((int) (steps.getLast().through - version));
    for (Step step : steps) {
      if (step.from >= version) {
        changes.addAll(changesOf(step, encoding));
      }
    }
    return changes;
  }

  private List<Object> changesOf(Step step, Encoding encoding) {
    List<Object> changes = step.decoded.get();
    if (changes == null) {
      changes = encoding.changes(step.push, step.from, step.through);
      step.decoded = new WeakReference<>(changes);
      step.pinned = step.from >= latest.getFirst().from ? changes : null;
    }
    return changes;
  }
}
