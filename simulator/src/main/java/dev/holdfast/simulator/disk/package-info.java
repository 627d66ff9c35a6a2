/** A machine's disk: what lies on it, and the log and the store that a process sees. */
package dev.holdfast.simulator.disk;
