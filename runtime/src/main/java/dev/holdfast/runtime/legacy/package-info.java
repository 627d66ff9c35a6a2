/**
 * Reads what data formats 1 to 5 stored. It converts a shard's rows before the shard is served, and
 * a backup of format 1 as it is restored.
 */
@NullMarked
package dev.holdfast.runtime.legacy;

import org.jspecify.annotations.NullMarked;
