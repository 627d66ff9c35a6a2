/**
 * The latest applies of one shard, in memory, as a small log-structured merge tree.
 *
 * <p>Each apply is sorted into an immutable run, and runs are merged in tiers. Sorting and merging
 * read and write memory in order, so a change costs no cache miss, and nothing is allocated for it.
 * Readers take no lock, and a reader who keeps a {@link
 * dev.holdfast.server.store.buffer.WriteBuffer} has a snapshot. Nothing here knows about RocksDB.
 */
package dev.holdfast.server.store.buffer;
