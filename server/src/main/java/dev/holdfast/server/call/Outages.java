package dev.holdfast.server.call;

import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the addresses at which one pool's attempts keep failing. After a fail-over, the front at a
 * name's old address may stay up and answer 503, and the retries keep its connections in use.
 */
final class Outages {
  /** Leaving an address makes every connection anew, so a short outage is sat out. */
  static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Beyond so many, most are addresses that the name no longer has. */
  private static final int ADDRESSES_MAX = 1024;

  /** If so many calls have failed and none was answered, the fault is not their own. */
  static final int CALLS_MAX = 64;

  private final Map<InetAddress, Long> failingSinceNanos = new HashMap<>();
  private final Map<InetAddress, Set<String>> failedKeys = new HashMap<>();

  void onAnswer(InetAddress address) {
    failingSinceNanos.remove(address);
    failedKeys.remove(address);
  }

  /** Notes a call's failure. Returns whether it, or many others, failed since the last answer. */
  boolean failsAgain(InetAddress address, String key) {
    Set<String> keys = failedKeys.computeIfAbsent(address, _ -> new HashSet<>());
    return keys.size() == CALLS_MAX || !keys.add(key);
  }

  /** Returns whether it is time to try another. Its next failure then begins a new count. */
  boolean onFailure(InetAddress address, long nowNanos) {
    if (failedKeys.size() > ADDRESSES_MAX || failingSinceNanos.size() > ADDRESSES_MAX) {
      failedKeys.clear();
      failingSinceNanos.clear();
    }
    long sinceNanos = failingSinceNanos.computeIfAbsent(address, _ -> nowNanos);
    return nowNanos - sinceNanos >= PATIENCE_NANOS && failingSinceNanos.remove(address, sinceNanos);
  }
}
