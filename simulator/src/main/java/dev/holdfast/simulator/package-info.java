/**
 * The production {@code replication} and {@code runtime} on a fake world, under faults, from one
 * seed. Start at {@code Simulation}, which is one seed's run.
 */
package dev.holdfast.simulator;
