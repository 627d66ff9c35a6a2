/** What goes wrong, where, and when. */
package dev.holdfast.simulator.faults;
