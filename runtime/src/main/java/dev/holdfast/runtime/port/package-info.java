/** What the runtime needs from the world around it, and the values that cross that boundary. */
@NullMarked
package dev.holdfast.runtime.port;

import org.jspecify.annotations.NullMarked;
