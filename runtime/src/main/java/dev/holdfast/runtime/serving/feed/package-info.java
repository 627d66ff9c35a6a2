/**
 * Feeds: live pushes from an object to any number of watchers, at a cost to its owner that hardly
 * grows with either them or the nodes that they are on.
 *
 * <pre>
 *   the owner's node                              a relay: any node with watchers
 *
 *   ObjectFeed ─► gate ─► Subscribers ── Push ──► Subscription ─► Mirror ─► Watch, Watch, …
 *       ▲                                              │
 *       └──────────────────── Probe ───────────────────┘
 * </pre>
 *
 * <p>With many relays, the owner pushes only to a few, which pass each push on: see {@code Tree}.
 *
 * <p>Everything that reaches a relay has passed the gate (G1), so it is saved, and true of its
 * {@code Lineage} whoever sent it and however late: pushes need no epoch. They need no
 * acknowledgment either. Versions are consecutive, so a relay sees a gap for itself, and its
 * probes, which are reads (G3), tell it of a change that was saved but never pushed.
 *
 * <p>A version does not identify a view, since code is upgraded, writes are given up and authors
 * change state without publishing. A version and a {@code Stamp} together do, and each probe
 * compares both.
 *
 * <p>Reads that are answered from a view take no pushes. They fetch the changes with each probe:
 *
 * <pre>
 *   ChangeTail ─► ReadSource ◄── ReadProbe ── Readers ◄─ ViewReads ◄─ GET, GET, …
 *                                                └─► ReadCopy, on a worker
 * </pre>
 */
@NullMarked
package dev.holdfast.runtime.serving.feed;

import org.jspecify.annotations.NullMarked;
