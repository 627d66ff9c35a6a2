/**
 * The coordinator, kept in ZooKeeper. {@link dev.holdfast.coordinator.ZooKeeperCoordinator} is a
 * node's way in, and {@code ZooKeeperLayout} shows what is stored where.
 *
 * <p>Safety rests on compare-and-set, and on reads that follow a write in the same session.
 * Sessions, watches and the published map are hints: they may be late, and are never waited for
 * once a node runs.
 */
package dev.holdfast.coordinator;
