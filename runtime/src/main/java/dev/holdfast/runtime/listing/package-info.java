/** Lists the objects of a type, a shard at a time, from the store itself: there is no index. */
@NullMarked
package dev.holdfast.runtime.listing;

import org.jspecify.annotations.NullMarked;
