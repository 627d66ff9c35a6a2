/**
 * The binary form of stored values, and the rule by which their types may change.
 *
 * <p>A value is written by position, with no names. Its {@link dev.holdfast.codec.Schema} has the
 * names, and is stored where every reader of the value can find it. Code with the same schema reads
 * and writes Java values directly. Code with another schema reads a <em>tree</em>, in which a
 * record is a {@code Fields} and an enum constant is its name, and converts that by name.
 */
@NullMarked
package dev.holdfast.codec;

import org.jspecify.annotations.NullMarked;
