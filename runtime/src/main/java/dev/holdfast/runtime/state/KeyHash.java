package dev.holdfast.runtime.state;

/**
 * Hashes keys eight bytes at a time. Clients choose some keys, so a table of them takes a seed that
 * they cannot know: with a fixed function they could make all of theirs collide.
 */
public record KeyHash(long seed) {
  static final long ODD = 0x9E3779B97F4A7C15L;

  /** Returns a hash of which any part is as good as any other. */
  long of(Key key) {
    long hash = apply(apply(seed ^ key.firstWord()) ^ key.secondWord());
    for (int at = 2 * Long.BYTES; at < key.length(); at += Long.BYTES) {
      hash = apply(hash ^ key.word(at));
    }
    return apply(hash ^ seed ^ key.length());
  }

  long[] ofAll(Key[] keys, int count) {
    var hashes = new long[count];
    for (int i = 0; i < count; i++) {
      hashes[i] = of(keys[i]);
    }
    return hashes;
  }

  /** Both halves of the product, so that every bit of the input reaches every bit of the result. */
  private static long apply(long value) {
    return value * ODD ^ Math.unsignedMultiplyHigh(value, ODD);
  }
}
