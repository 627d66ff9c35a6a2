/** Carrying requests and messages to whichever node owns their object. */
@NullMarked
package dev.holdfast.runtime.forward;

import org.jspecify.annotations.NullMarked;
