/** A fake bucket for the continuous backup, and restores from it. */
@NullMarked
package dev.holdfast.simulator.backup;

import org.jspecify.annotations.NullMarked;
