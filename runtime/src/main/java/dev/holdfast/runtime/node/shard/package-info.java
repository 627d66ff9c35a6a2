/** What serves one shard for one ownership, put together, and its part in backups. */
@NullMarked
package dev.holdfast.runtime.node.shard;

import org.jspecify.annotations.NullMarked;
