package dev.holdfast.server.store;

/**
 * What the store has done in this run, and what it takes up now.
 *
 * @param changes those that were applied
 * @param keysWritten what was left of them to write to the database
 */
public record StoreCounters(
    long applies,
    long changes,
    long keysWritten,
    long applyNanos,
    long diskBytes,
    long memoryBytes) {}
