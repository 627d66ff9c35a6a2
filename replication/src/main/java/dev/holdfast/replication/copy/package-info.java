/** This node's copies of its shards, and their way to disk: write, sync, fold, checkpoint. */
package dev.holdfast.replication.copy;
