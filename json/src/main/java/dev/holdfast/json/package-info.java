/** How a node reads and writes JSON. {@link Json} is the way in. */
@NullMarked
package dev.holdfast.json;

import org.jspecify.annotations.NullMarked;
