package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Member;

/**
 * What came of an order to drain a node.
 *
 * @param state still active if too few others were
 * @param othersActive counted no further than a shard needs
 */
public record DrainOutcome(Member.State state, int othersActive) {}
