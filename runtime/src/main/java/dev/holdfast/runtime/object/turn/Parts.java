package dev.holdfast.runtime.object.turn;

import org.jspecify.annotations.Nullable;

/** Objects that a {@link Lookahead} is about to fetch. Adding one does not wait for its memory. */
public final class Parts {
  private final @Nullable Object[] added;
  private int count;

  Parts(int countMax) {
    added = new Object[countMax];
  }

  /** Adds one, unless there are too many. */
  public Parts add(@Nullable Object part) {
    if (count < added.length) {
      added[count++] = part;
    }
    return this;
  }

  /**
   * Loads the beginning of each, and forgets them. The loop is so short that the processor has
   * dozens of these loads under way at once. The result means nothing.
   */
  int fetch() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += added[i] instanceof String ? 1 : 0;
    }
    // An array's end lies in another cache line, and is known only now.
    for (int i = 0; i < count; i++) {
      sum += added[i] instanceof byte[] bytes && bytes.length > 0 ? bytes[bytes.length - 1] : 0;
    }
    count = 0;
    return sum;
  }
}
