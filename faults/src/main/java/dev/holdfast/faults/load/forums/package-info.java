/** The outside parties of a cluster that runs Forums. */
package dev.holdfast.faults.load.forums;
