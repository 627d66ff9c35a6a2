/** The record of a run: all that was sent and received, and every fault. */
package dev.holdfast.faults.history;
