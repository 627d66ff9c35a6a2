package dev.holdfast.server.call;

import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the addresses at which one pool's attempts keep failing. After a fail-over, the front at a
 * name's old address may stay up and answer 503, and the retries keep its connections in use.
 */
final class Outages {
  /** Making every connection anew is dear, so a short outage is sat out. */
  static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Beyond so many, most are addresses that the name no longer has. */
  private static final int ADDRESSES_MAX = 1024;

  private final Map<InetAddress, Long> failingSinceNanos = new HashMap<>();

  void onAnswer(InetAddress address) {
    failingSinceNanos.remove(address);
  }

  /** Returns whether it is time to leave the address. Its next failure then begins a new count. */
  boolean onFailure(InetAddress address, long nowNanos) {
    if (failingSinceNanos.size() > ADDRESSES_MAX) {
      failingSinceNanos.clear();
    }
    long sinceNanos = failingSinceNanos.computeIfAbsent(address, _ -> nowNanos);
    return nowNanos - sinceNanos >= PATIENCE_NANOS && failingSinceNanos.remove(address, sinceNanos);
  }
}
