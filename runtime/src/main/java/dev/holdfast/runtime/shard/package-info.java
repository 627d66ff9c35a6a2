/** What serves one shard for one tenure, put together. */
@NullMarked
package dev.holdfast.runtime.shard;

import org.jspecify.annotations.NullMarked;
