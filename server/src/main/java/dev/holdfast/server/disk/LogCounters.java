package dev.holdfast.server.disk;

/**
 * What the write-ahead log has done in this run.
 *
 * @param syncNanos the time spent writing and syncing
 * @param segmentBytes the size of its files now, spares included
 */
public record LogCounters(
    long syncs, long records, long bytes, long syncNanos, long segmentBytes) {}
