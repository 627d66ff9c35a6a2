package dev.holdfast.runtime.state;

/**
 * Hashes keys eight bytes at a time. Clients choose some keys, so a table of them takes a seed that
 * they cannot know: with a fixed function they could make all of theirs collide.
 */
public record KeyHash(long seed) {
  static final long ODD = 0x9E3779B97F4A7C15L;

  /** Returns a hash of which any part is as good as any other. */
  long of(Key key) {
    long hash = fold(fold(seed ^ key.firstWord()) ^ key.secondWord());
    for (int at = 2 * Long.BYTES; at < key.length(); at += Long.BYTES) {
      hash = fold(hash ^ key.word(at));
    }
    return fold(hash ^ seed ^ key.length());
  }

  /** Both halves of the product, so that every bit of the input reaches every bit of the result. */
  private static long fold(long value) {
    return value * ODD ^ Math.unsignedMultiplyHigh(value, ODD);
  }
}
