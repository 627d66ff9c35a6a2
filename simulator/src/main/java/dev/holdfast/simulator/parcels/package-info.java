/**
 * A small application with more objects than a tiny window has room for, which the shows never are.
 */
@NullMarked
package dev.holdfast.simulator.parcels;

import org.jspecify.annotations.NullMarked;
