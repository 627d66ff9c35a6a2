/**
 * The replication protocol, as state machines with no threads, sockets, files or clocks.
 *
 * <p>A node drives one {@link dev.holdfast.replication.Replicator}, which acts through the {@code
 * port} package, and hands the runtime a {@link dev.holdfast.replication.Ownership} for each shard
 * that it comes to own. The rules that the comments cite (G, T, C, D and R) are in
 * docs/protocol.md.
 */
package dev.holdfast.replication;
