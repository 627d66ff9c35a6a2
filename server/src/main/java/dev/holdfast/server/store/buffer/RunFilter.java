package dev.holdfast.server.store.buffer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.zip.CRC32C;

/**
 * A blocked Bloom filter of one run's keys and their prefixes. All the bits of a key are in one
 * word, so a test costs one load, and about one in two hundred says "maybe" wrongly. The hash needs
 * no secret seed: keys that were chosen to collide only cost a binary search.
 */
final class RunFilter {
  private static final int KEYS_PER_WORD = 4;
  private static final int BITS_PER_KEY = 5;
  private static final long ODD = 0x9E3779B97F4A7C15L;

  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[] words;

  RunFilter(int keysMax) {
    words = new long[keysMax / KEYS_PER_WORD + 1];
  }

  /** Hashes the first {@code length} bytes of {@code key}. */
  static long hash(byte[] key, int length) {
    var checksum = new CRC32C();
    checksum.update(key, 0, length);
    long mixed = checksum.getValue() * ODD;
    return mixed ^ (mixed >>> Integer.SIZE);
  }

  void addAll(long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      words[wordOf(hashes[i])] |= bitsOf(hashes[i]);
    }
  }

  void addAtomically(long hash) {
    if (!mayContain(hash)) {
      var _ = (long) WORDS.getAndBitwiseOr(words, wordOf(hash), bitsOf(hash));
    }
  }

  boolean mayContain(long hash) {
    long bits = bitsOf(hash);
    return (words[wordOf(hash)] & bits) == bits;
  }

  long bytes() {
    return (long) words.length * Long.BYTES;
  }

  private int wordOf(long hash) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  /** A shift uses only the low six bits of its distance. */
  private static long bitsOf(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_PER_KEY; i++) {
      bits |= 1L << (hash >>> (6 * i));
    }
    return bits;
  }
}
