package dev.holdfast.runtime.state;

import org.jspecify.annotations.Nullable;

/** What a key holds at some point: a value, or null for nothing. */
record Version(Key key, byte @Nullable [] value) {}
