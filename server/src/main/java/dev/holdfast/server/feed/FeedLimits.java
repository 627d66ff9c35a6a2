package dev.holdfast.server.feed;

import dev.holdfast.server.process.HeapBudget;
import java.time.Duration;

/**
 * What a node spends on watchers.
 *
 * @param threads how many threads write to their sockets
 * @param intervalMax the longest that changes are merged, which four threads reach with some 9,000
 *     watchers
 * @param pinnedBytesMax of messages that watchers have yet to take, for each thread. Above half of
 *     it, {@code stallUnderPressure} replaces {@code stall}. {@link Room} has the rules.
 * @param stall how long a watcher may take nothing of a message
 * @param stallUnderPressure the kernel shows progress only in steps of some 100 kB, which take a
 *     slow reader seconds
 * @param quiet how long a connection may go without a message before it is pinged
 */
public record FeedLimits(
    int watchersMax,
    int threads,
    Duration intervalMax,
    long pinnedBytesMax,
    Duration stall,
    Duration stallUnderPressure,
    Duration quiet) {
  static final int THREADS_MAX = 4;

  /** For a port that takes {@code connectionsMax}, of which some are kept for requests. */
  public static FeedLimits within(int connectionsMax, HeapBudget heap) {
    return new FeedLimits(
        connectionsMax - Math.min(connectionsMax / 2, 1000),
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, THREADS_MAX),
        Duration.ofMillis(500),
        Math.clamp(heap.bytes(HeapBudget.Share.VIEWS) / 4, 8 << 20, 32 << 20),
        Duration.ofMinutes(5),
        Duration.ofSeconds(10),
        Duration.ofSeconds(20));
  }
}
