package dev.holdfast.runtime.state;

import org.jspecify.annotations.Nullable;

/** What a key holds at some point: a value, or null for nothing. */
record Version(Key key, byte @Nullable [] value) {
  private static final int OVERHEAD_BYTES = 144;

  int weightBytes() {
    return OVERHEAD_BYTES + key.length() + (value == null ? 0 : value.length);
  }
}
