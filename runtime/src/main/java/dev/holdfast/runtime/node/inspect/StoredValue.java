package dev.holdfast.runtime.node.inspect;

import dev.holdfast.runtime.port.ObjectAddress;
import org.jspecify.annotations.Nullable;

/**
 * A cell, or one entry of a map.
 *
 * @param key text or a number, or null for a cell
 */
public record StoredValue(
    ObjectAddress object, String name, @Nullable Object key, @Nullable Object value) {}
