package dev.holdfast.bench.plan;

import org.jspecify.annotations.Nullable;

/** 64-bit hashes, which stand in for strings in the record of a run and scatter numbers. */
public final class Hashes {
  private Hashes() {}

  /** A bijection that spreads every input bit over the result. */
  public static long mix(long value) {
    value = (value ^ (value >>> 31)) * 0x9E3779B97F4A7C15L;
    value = (value ^ (value >>> 29)) * 0xBF58476D1CE4E5B9L;
    return value ^ (value >>> 32);
  }

  /** Adds values to the digest of a list, in which order matters. An empty list's digest is 0. */
  public static long chain(long digest, long... values) {
    for (long value : values) digest = mix(digest + value + 1);
    return digest;
  }

  /** Zero for null, and never for a text. */
  public static long of(@Nullable CharSequence text) {
    if (text == null) return 0;
    long hash = text.length();
    for (int i = 0; i < text.length(); i++) {
      hash = Long.rotateLeft((hash ^ text.charAt(i)) * 0x9E3779B97F4A7C15L, 29);
    }
    return mix(hash) | 1;
  }

  /** The index-th element of a fixed shuffle of the numbers below {@code size}. */
  public static int scatter(int index, int size) {
    int bits = Math.max(2, Integer.SIZE - Integer.numberOfLeadingZeros(size - 1));
    int mask = (1 << bits) - 1;
    int value = index;
    do { // Each step shuffles the next power of two, so walking on must come back into range.
      for (int round = 0; round < 3; round++) {
        value = (value * 0x2C1B3C6D + 0x297A2D39) & mask;
        value ^= value >>> (bits / 2);
      }
    } while (value >= size);
    return value;
  }
}
