/** This node's copies of its shards, and their way to disk: write, sync, apply, checkpoint. */
package dev.holdfast.replication.copy;
