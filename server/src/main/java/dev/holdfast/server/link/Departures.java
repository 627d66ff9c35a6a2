package dev.holdfast.server.link;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides when each connection's staged frames leave: after the present burst if anyone awaits one
 * of them, and otherwise with the next that is awaited. In a fleet few frames share a packet by
 * chance, and a packet costs more than what it carries. See journal/rides-and-waves.md.
 */
final class Departures {
  /** A loop that does not linger has CPU to spare, and then no frame waits. */
  private static final int PATIENCE_IN_LINGERS = 80;

  /** A heartbeat that is this late takes little from what its sender's pauses are forgiven. */
  private static final long PATIENCE_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(40);

  private final LongSupplier clock;
  private final LongSupplier lingerNanos;
  private final Queue<Sender> awaited = new ArrayDeque<>();

  /** The longest waiting first. */
  private final SequencedMap<Sender, Long> waitingSinceNanos = new LinkedHashMap<>();

  /** Has frames staged. */
  interface Sender {
    void flush();
  }

  Departures(LongSupplier clock, LongSupplier lingerNanos) {
    this.clock = clock;
    this.lingerNanos = lingerNanos;
  }

  void afterBurst(Sender sender) {
    awaited.add(sender);
  }

  void atLeisure(Sender sender) {
    waitingSinceNanos.computeIfAbsent(sender, _ -> clock.getAsLong());
  }

  /** It sets no timer, since a busy node's ticks bring a burst soon enough. */
  void flush() {
    for (Sender next = awaited.poll(); next != null; next = awaited.poll()) {
      waitingSinceNanos.remove(next);
      next.flush();
    }
    while (!waitingSinceNanos.isEmpty() && isDue(waitingSinceNanos.firstEntry().getValue())) {
      waitingSinceNanos.pollFirstEntry().getKey().flush();
    }
  }

  private boolean isDue(long sinceNanos) {
    return clock.getAsLong() - sinceNanos
        >= Math.min(PATIENCE_IN_LINGERS * lingerNanos.getAsLong(), PATIENCE_NANOS_MAX);
  }
}
