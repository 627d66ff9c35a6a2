package dev.holdfast.api;

/**
 * A call that an object has {@linkplain Calls#start started}. It is a stored value, so the object
 * may keep it for a later turn. It means nothing to any other object.
 *
 * @param id opaque text, which is the same under every owner
 */
public record Call(String id) {}
