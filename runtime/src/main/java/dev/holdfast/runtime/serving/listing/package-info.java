/** Lists the objects of a type, a shard at a time, from each shard's directory. */
@NullMarked
package dev.holdfast.runtime.serving.listing;

import org.jspecify.annotations.NullMarked;
