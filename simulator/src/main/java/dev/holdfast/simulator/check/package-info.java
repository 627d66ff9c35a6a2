/**
 * The checks. {@link dev.holdfast.simulator.check.Oracle} sees inside every node and disk; the rest
 * know only what clients, watchers and the payment provider have sent and received.
 */
package dev.holdfast.simulator.check;
