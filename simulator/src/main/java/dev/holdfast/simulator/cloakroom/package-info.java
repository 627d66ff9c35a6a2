/** A small application whose object is deleted and used again, which no show ever is. */
@NullMarked
package dev.holdfast.simulator.cloakroom;

import org.jspecify.annotations.NullMarked;
