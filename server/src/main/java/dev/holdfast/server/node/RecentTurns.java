package dev.holdfast.server.node;

import dev.holdfast.server.node.TurnWatch.Turns;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** Remembers a node's counts for the last minute of its present jar. One thread may use it. */
final class RecentTurns {
  private static final long GAP_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long SPAN_NANOS = Duration.ofMinutes(1).toNanos();

  private final Supplier<Turns> counts;
  private final Deque<Sample> samples = new ArrayDeque<>();

  private record Sample(long atNanos, Turns turns) {}

  RecentTurns(Supplier<Turns> counts) {
    this.counts = counts;
    forget();
  }

  /** Returns the present counts. */
  Turns sample() {
    var now = new Sample(System.nanoTime(), counts.get());
    if (now.atNanos - samples.getLast().atNanos > GAP_NANOS) {
      samples.addLast(now);
    }
    while (now.atNanos - samples.getFirst().atNanos > SPAN_NANOS) {
      samples.removeFirst();
    }
    return now.turns;
  }

  Turns oldest() {
    return samples.getFirst().turns;
  }

  /** Call it at each switch of jars. */
  void forget() {
    samples.clear();
    samples.add(new Sample(System.nanoTime(), counts.get()));
  }
}
