package dev.holdfast.runtime.state;

/**
 * The highest of some keys, by their length and then their last eight bytes. New names often end in
 * a rising number. This shows that such a name is absent, where a hash index would miss the caches.
 */
public final class HighWater {
  private int length;
  private long tail;

  /** Counts a key among them. */
  public void raiseTo(Key key) {
    if (isBelow(key)) {
      tail = tailOf(key);
      length = key.length();
    }
  }

  /** Returns true only if it was never raised to the key. */
  public boolean isBelow(Key key) {
    return key.length() > length
        || (key.length() == length && Long.compareUnsigned(tailOf(key), tail) > 0);
  }

  private static long tailOf(Key key) {
    return key.word(Math.max(0, key.length() - Long.BYTES));
  }
}
