/** Events that could not be handled, and are kept until an operator retries or drops them. */
@NullMarked
package dev.holdfast.runtime.queue.parking;

import org.jspecify.annotations.NullMarked;
