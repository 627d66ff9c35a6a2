package dev.holdfast.runtime.serving.feed;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The changes that lead up to a {@link Mirror}'s copy, for watchers that have yet to see them.
 *
 * <p>They are kept as bytes: a busy feed's history is a million objects for the collector to trace
 * and move, which costs more than decoding it a few times. But a crowd has many cohorts, newcomers
 * and laggards, who each need it for a message of their own. For them it stays decoded, weakly.
 */
final class History {
  private static final long KEPT_NANOS = 20_000_000_000L;

  /**
   * A few watchers need a step once for each thread that serves them. For those it must not be kept
   * even weakly, since a young collection takes every reference for a strong one.
   */
  private static final int UNKEPT_DECODINGS_MAX = 4;

  /** A quarter of a call's time, in which the changes must also be encoded. */
  private static final long DECODING_NANOS_MAX = 500_000_000;

  /** If so few take that long, it is the host that has stalled, and a whole view is no help. */
  private static final int FEW_BYTES = 256 << 10;

  private static final WeakReference<List<Object>> NOT_DECODED = new WeakReference<>(null);

  /** The part of a push that follows {@code from}, as far as {@code through}. */
  private static final class Step {
    final Push push;
    final long from;
    final long through;
    final long atNanos;
    WeakReference<List<Object>> decoded = NOT_DECODED;
    int decodings;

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

  /** Forgets the steps that begin at this version or before. */
  void forgetThrough(long version) {
    while (!steps.isEmpty() && start() <= version) {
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

  /**
   * Returns nothing if they are too many to decode in time. Decoding runs the application's code. A
   * watcher's version always lies between two steps.
   */
  Optional<List<Object>> changesAfter(long version, Encoding encoding) {
    var missed = new ArrayList<Step>();
    for (Step step : steps.reversed()) {
      if (step.from < version) {
        break;
      }
      missed.add(step);
    }
    var changes = new ArrayList<>((int) (steps.getLast().through - version));
    long untilNanos = encoding.timeLimit().nanos() + DECODING_NANOS_MAX;
    long decodedBytes = 0;
    for (Step step : missed.reversed()) {
      if (decodedBytes > FEW_BYTES && encoding.isPast(untilNanos)) {
        return Optional.empty();
      }
      changes.addAll(changesOf(step, encoding));
      decodedBytes += step.push.changes().length;
    }
    return Optional.of(changes);
  }

  private List<Object> changesOf(Step step, Encoding encoding) {
    List<Object> changes = step.decoded.get();
    if (changes == null) {
      changes = encoding.changes(step.push, step.from, step.through);
      if (++step.decodings > UNKEPT_DECODINGS_MAX) {
        step.decoded = new WeakReference<>(changes);
      }
    }
    return changes;
  }
}
