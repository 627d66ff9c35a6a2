/** The compact binary form of stored values. */
@NullMarked
package dev.holdfast.runtime.codec;

import org.jspecify.annotations.NullMarked;
