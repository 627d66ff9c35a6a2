/** A shard's lists of work still to do, which are on disk and only partly in memory. */
@NullMarked
package dev.holdfast.runtime.index;

import org.jspecify.annotations.NullMarked;
