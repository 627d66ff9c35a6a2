/** Joins the layers below into a {@link Node}. */
@NullMarked
package dev.holdfast.runtime.node;

import org.jspecify.annotations.NullMarked;
