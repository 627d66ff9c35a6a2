/** Durable timers. */
@NullMarked
package dev.holdfast.runtime.work.timer;

import org.jspecify.annotations.NullMarked;
