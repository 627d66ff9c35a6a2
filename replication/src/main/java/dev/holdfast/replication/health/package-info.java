/**
 * Finds out whether this node is failing slowly: alive, but much slower than its peers. The verdict
 * only decides when to hand shards over, so no mistake here can cost more than time.
 */
package dev.holdfast.replication.health;
