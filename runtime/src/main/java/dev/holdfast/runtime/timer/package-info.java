/** Durable timers. */
@NullMarked
package dev.holdfast.runtime.timer;

import org.jspecify.annotations.NullMarked;
