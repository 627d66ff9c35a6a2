/** Converts a shard's rows from the layout of data formats 1 to 5, before the shard is served. */
@NullMarked
package dev.holdfast.runtime.migration;

import org.jspecify.annotations.NullMarked;
