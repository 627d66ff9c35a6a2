package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.port.Clock;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * What the cluster's wall clocks have lately shown, each as its <em>lead</em> over this node's
 * monotonic clock. A reading that was delayed seems behind, and never ahead. For the loop only.
 */
final class ClockReadings {
  /** It leaves a clock that is absurdly far ahead years before its era ends. */
  private static final long DATE_MILLIS_MAX = Eras.MILLIS / 16 * 15;

  private final Clock clock;
  private final Map<NodeId, Reading> peers = new TreeMap<>();

  private record Reading(long leadMillis, long nanos) {}

  ClockReadings(Clock clock) {
    this.clock = clock;
  }

  void add(NodeId peer, long wallMillis) {
    peers.put(peer, new Reading(leadOf(wallMillis), clock.nanos()));
  }

  void forgetOlderThan(long nanos) {
    long nowNanos = clock.nanos();
    peers.values().removeIf(it -> nowNanos - it.nanos > nanos);
  }

  long peersHeardSince(long nanos) {
    return peers.values().stream().filter(it -> it.nanos - nanos >= 0).count();
  }

  Set<NodeId> peers() {
    return peers.keySet();
  }

  long ownLead() {
    return leadOf(clock.wallMillis());
  }

  /** Returns the peers' leads and the one given, slowest first. */
  long[] leadsWith(long ownLead) {
    return LongStream.concat(
            LongStream.of(ownLead), peers.values().stream().mapToLong(Reading::leadMillis))
        .sorted()
        .toArray();
  }

  long steadyMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.nanos());
  }

  private long leadOf(long wallMillis) {
    return Math.clamp(wallMillis, 1, DATE_MILLIS_MAX) - steadyMillis();
  }
}
