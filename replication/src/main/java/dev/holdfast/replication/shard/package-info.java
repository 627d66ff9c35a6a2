/**
 * The protocol for one shard. A {@code Replica} is in one of three roles, and only a newer record
 * from the coordinator moves it to the right:
 *
 * <pre>
 * Follower ──T1: its claim is in the record──► Candidate ──T2, T3──► Owner ──T4──► serves
 *     ▲                                            │                  │
 *     └────────── a higher epoch, or it steps down ┴──────────────────┘
 * </pre>
 */
package dev.holdfast.replication.shard;
