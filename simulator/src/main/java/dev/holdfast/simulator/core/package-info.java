/** Time, chance and the record of what happened: all that makes a seed replay exactly. */
package dev.holdfast.simulator.core;
