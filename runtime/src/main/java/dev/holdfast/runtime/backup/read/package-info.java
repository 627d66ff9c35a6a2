/** Finds the moments that a continuous backup holds, and the files that make up one of them. */
@NullMarked
package dev.holdfast.runtime.backup.read;

import org.jspecify.annotations.NullMarked;
