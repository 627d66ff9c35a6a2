/**
 * What keeps a fleet in shape without an operator. It only decides when to ask an owner for a
 * replica change or a handover, so no mistake here can cost more than time.
 */
package dev.holdfast.replication.upkeep;
