/** A benchmark of the object engine alone: one thread, with the log and the store in memory. */
@NullMarked
package dev.holdfast.simulator.engine;

import org.jspecify.annotations.NullMarked;
