/** Carrying requests and messages to whichever node owns their object. */
@NullMarked
package dev.holdfast.runtime.routing;

import org.jspecify.annotations.NullMarked;
