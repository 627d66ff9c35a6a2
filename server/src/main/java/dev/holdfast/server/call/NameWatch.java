package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Retires a pool's connections to an address that their name has left, which a steady stream of
 * calls would keep open for ever. A look-up that fails or hangs retires none, since a connection
 * still leads to the peer that it was made with. For the pool's thread only.
 */
final class NameWatch {
  /** Often enough that the resolver always has a recent answer for a dial. */
  private static final long INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** Some name servers give only a few of a name's addresses in each answer. */
  private static final long ABSENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private final EventLoop thread;
  private final Dialer dialer;
  private final Set<CallConnection> open;
  private Map<InetAddress, Long> absentSinceNanos = Map.of();
  private boolean isWatching;

  /** {@code open} is the pool's own set. */
  NameWatch(EventLoop thread, Dialer dialer, Set<CallConnection> open) {
    this.thread = thread;
    this.dialer = dialer;
    this.open = open;
  }

  /** Goes on for as long as any connection is open. */
  void start() {
    if (!isWatching && !open.isEmpty() && !thread.isShuttingDown()) {
      isWatching = true;
      thread.schedule(() -> dialer.findAddresses(this::onAnswer), INTERVAL_NANOS, NANOSECONDS);
    }
  }

  private void onAnswer(List<InetAddress> addresses) {
    long nowNanos = System.nanoTime();
    var absent = new HashMap<InetAddress, Long>();
    for (CallConnection connection : List.copyOf(open)) {
      InetAddress address = Dialer.addressOf(connection);
      if (!addresses.isEmpty() && !addresses.contains(address)) {
        long sinceNanos = absentSinceNanos.getOrDefault(address, nowNanos);
        absent.put(address, sinceNanos);
        if (nowNanos - sinceNanos >= ABSENCE_NANOS) {
          connection.retire();
        }
      }
    }
    absentSinceNanos = absent;
    isWatching = false;
    start();
  }
}
