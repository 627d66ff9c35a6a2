/** Messages between objects: exactly once, and in order for each pair. */
@NullMarked
package dev.holdfast.runtime.work.message;

import org.jspecify.annotations.NullMarked;
