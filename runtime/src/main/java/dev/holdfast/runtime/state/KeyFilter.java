package dev.holdfast.runtime.state;

import java.util.ArrayList;
import java.util.List;

/**
 * A Bloom filter that grows: it can say that a key was certainly never added. Each key's bits lie
 * in one word of a segment, so a look costs one memory access for each.
 */
public final class KeyFilter {
  private static final int FIRST_WORDS = 1 << 6;
  private static final int WORDS_MAX = 1 << 20;
  private static final int GROWTH = 8;
  private static final int KEYS_PER_WORD = 4;
  private static final int BITS_PER_KEY = 6;

  /** Each full segment adds its false alarms, and each is a read. Small ones can afford far fewer. */
  private static final int KEYS_PER_SMALL_WORD = 2;

  /** These take 66 MiB, and have room for 34 million keys. */
  private static final int SEGMENTS_MAX = 13;

  private final List<long[]> segments = new ArrayList<>();
  private long room;
  private long weightBytes;

  /** Notes a key, by its hash. */
  public void add(long hash) {
    if (room == 0 && segments.size() < SEGMENTS_MAX) {
      grow();
    }
    long[] words = segments.getLast();
    int word = wordOf(hash, words);
    long before = words[word];
    words[word] |= bitsOf(hash);
    // A few keys that are evicted again and again must not make it grow for ever.
    room -= words[word] == before ? 0 : 1;
  }

  /** Returns false only if the key was never added. */
  public boolean mayHave(long hash) {
    long bits = bitsOf(hash);
    for (long[] words : segments) {
      if ((words[wordOf(hash, words)] & bits) == bits) {
        return true;
      }
    }
    return false;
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
    room = (long) words * (words < WORDS_MAX ? KEYS_PER_SMALL_WORD : KEYS_PER_WORD);
    weightBytes += (long) words * Long.BYTES;
  }

  private static int wordOf(long hash, long[] words) {
    return (int) (hash >>> 40) & (words.length - 1);
  }

  private static long bitsOf(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_PER_KEY; i++) {
      bits |= 1L << (hash >>> (6 * i));
    }
    return bits;
  }
}
