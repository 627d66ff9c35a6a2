package dev.holdfast.server.store.buffer;

/** The keys from {@code from}, inclusive, to {@code to}, exclusive. */
public record KeyRange(byte[] from, byte[] to) {}
