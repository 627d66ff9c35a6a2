/** Turns and their two gates: the mailbox on the way in, and the output gate on the way out. */
@NullMarked
package dev.holdfast.runtime.object.turn;

import org.jspecify.annotations.NullMarked;
