package dev.holdfast.runtime.state;

import java.util.ArrayList;
import java.util.List;

/**
 * A Bloom filter that grows: it can say that a key was certainly never added. Each key's bits lie
 * in four neighbouring words of a segment, so a look costs one memory access for each.
 */
public final class KeyFilter {
  private static final int FIRST_WORDS = 1 << 6;
  private static final int WORDS_MAX = 1 << 20;
  private static final int GROWTH = 16;
  private static final int KEYS_PER_WORD = 4;
  private static final int WORDS_PER_BLOCK = 4;

  /** These take 66 MiB, and have room for 34 million keys. */
  private static final int SEGMENTS_MAX = 12;

  private final List<long[]> segments = new ArrayList<>();
  private long room;
  private long weightBytes;

  /** Notes a key, by its hash. */
  public void add(long hash) {
    if (room-- == 0 && segments.size() < SEGMENTS_MAX) {
      grow();
    }
    long[] words = segments.getLast();
    int block = blockOf(hash, words);
    for (int word = 0; word < WORDS_PER_BLOCK; word++) {
      words[block + word] |= bitsOf(hash, word);
    }
  }

  /** Returns false only if the key was never added. */
  public boolean mayHave(long hash) {
    // With no early exit, the segments' cache misses overlap.
    boolean found = false;
    for (int i = 0; i < segments.size(); i++) {
      long[] words = segments.get(i);
      int block = blockOf(hash, words);
      long missing = 0;
      for (int word = 0; word < WORDS_PER_BLOCK; word++) {
        missing |= bitsOf(hash, word) & ~words[block + word];
      }
      found |= missing == 0;
    }
    return found;
  }

  /** Returns whether it is out of room, and so says "perhaps" ever more often. */
  boolean isFull() {
    return room < 0;
  }

  /** Returns how much memory this holds. */
  long weightBytes() {
    return weightBytes;
  }

  private void grow() {
    int words =
        segments.isEmpty() ? FIRST_WORDS : Math.min(WORDS_MAX, segments.getLast().length * GROWTH);
    segments.add(new long[words]);
    room = (long) words * KEYS_PER_WORD - 1;
    weightBytes += (long) words * Long.BYTES;
  }

  private static int blockOf(long hash, long[] words) {
    return (int) (hash >>> 44) & (words.length - WORDS_PER_BLOCK);
  }

  /** Two bits of each word, chosen by bits of the hash that do not choose the block. */
  private static long bitsOf(long hash, int word) {
    long part = hash >>> (11 * word);
    return 1L << part | 1L << (part >>> 6);
  }
}
