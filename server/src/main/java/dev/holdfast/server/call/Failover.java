package dev.holdfast.server.call;

import java.net.InetAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the calls that a pool tries at another of a name's addresses. After a fail-over, the old
 * address may stay up and answer 503, and retries then keep its connections in use for ever.
 *
 * <p>Once attempts at an address have only failed for a while, one repeat of a call that failed
 * there is a <em>trial</em>. The pool moves only if that is answered: the fault may be the call's
 * own, and a standby may accept connections too. For the pool's thread only.
 */
final class Failover {
  /** Leaving an address makes every connection anew, so a short outage is sat out. */
  static final long OUTAGE_NANOS = Duration.ofSeconds(10).toNanos();

  /** If so many calls have failed and none was answered, the fault is not their own. */
  static final int CALLS_MAX = 64;

  private static final int ADDRESSES_MAX = 8;

  private record Outage(long sinceNanos, Set<String> failedKeys) {
    boolean concerns(String key) {
      return failedKeys.size() == CALLS_MAX || failedKeys.contains(key);
    }
  }

  private final SequencedMap<InetAddress, Outage> outages = new LinkedHashMap<>();

  void onAnswer(InetAddress address) {
    outages.remove(address);
  }

  void onFailure(InetAddress address, String key, long nowNanos) {
    Outage outage = outages.computeIfAbsent(address, _ -> new Outage(nowNanos, new HashSet<>()));
    if (!outage.concerns(key)) {
      outage.failedKeys.add(key);
    }
    if (outages.size() > ADDRESSES_MAX) {
      outages.pollFirstEntry();
    }
  }

  /**
   * Returns the address that an attempt is to avoid, or null unless it is a trial. The next failure
   * at that address begins a new count, so even a call that is seldom repeated still goes there.
   */
  @Nullable InetAddress beginTrial(String key, long nowNanos) {
    for (var entry : outages.entrySet()) {
      Outage outage = entry.getValue();
      if (nowNanos - outage.sinceNanos >= OUTAGE_NANOS && outage.concerns(key)) {
        outages.remove(entry.getKey());
        return entry.getKey();
      }
    }
    return null;
  }
}
