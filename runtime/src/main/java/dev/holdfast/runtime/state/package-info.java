/** An object's state: where its keys lie, and how a turn reads and writes them. */
@NullMarked
package dev.holdfast.runtime.state;

import org.jspecify.annotations.NullMarked;
