/** A shard's log in memory, and the changes that its entries hold. */
package dev.holdfast.replication.log;
