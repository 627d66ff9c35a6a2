package dev.holdfast.server.disk;

/**
 * Names one run's log.
 *
 * @param salt random, because a coordinator that was restored from a backup can repeat a run number
 */
record LogId(long run, long salt) {}
