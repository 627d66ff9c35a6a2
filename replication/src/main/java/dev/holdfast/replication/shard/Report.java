package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Trust;

/** What one voter says of its log, in a takeover or before one. */
record Report(ReplicaId from, LogPoint end, Trust trust) {}
