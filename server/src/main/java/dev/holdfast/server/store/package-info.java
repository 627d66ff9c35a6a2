/**
 * The state store: one RocksDB for all of a node's shards, without a log of its own.
 *
 * <p>RocksDB flushes whole write batches in order, and ingests a table only after a flush, so after
 * a crash it holds some prefix of these writes. Each carries its shards' applied points beside
 * their data, and the node's write-ahead log has the rest. {@link
 * dev.holdfast.server.store.RocksStore} has the threads, {@link
 * dev.holdfast.server.store.WriteBack} the latest applies, {@link
 * dev.holdfast.server.store.StoreCatalog} the layout of the keys, and {@link
 * dev.holdfast.server.store.Database} all use of RocksDB.
 */
package dev.holdfast.server.store;
