/**
 * Decides which nodes keep which shards. Everything here is a pure function of its arguments, so
 * any node that asks gets the same answer.
 */
package dev.holdfast.replication.placement;
