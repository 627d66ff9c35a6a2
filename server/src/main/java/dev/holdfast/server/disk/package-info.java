/**
 * A node's data folder, its write-ahead log, and the mark that vouches for both (D2, D5).
 *
 * <pre>
 * lock        held while a process uses the folder
 * identity    whose disk this is; written last, so a folder without one holds nothing
 * wal/        the write-ahead log's segments
 * store/      RocksDB
 * set-aside/  the last disk that was found damaged, kept for the operator
 * room        written each second, to find a full disk early
 * rehearsal/  the throw-away cluster's, while the node starts
 * </pre>
 *
 * <p>Start at {@link dev.holdfast.server.disk.DataFolder}.
 */
package dev.holdfast.server.disk;
