package dev.holdfast.runtime.port;

/**
 * How much a node's runtime holds at one moment.
 *
 * @param shards that the node is serving
 * @param objects in memory
 * @param cachedBytes the estimated size of those objects
 * @param waitingBytes of events in mailboxes and outputs behind gates
 * @param forwarding this node's requests and messages that have no outcome yet
 * @param pendingCalls outside calls not yet answered, in memory or on disk
 * @param callsInFlight attempts under way
 */
public record RuntimeStats(
    int shards,
    int objects,
    long cachedBytes,
    long waitingBytes,
    int forwarding,
    long pendingCalls,
    int callsInFlight) {}
