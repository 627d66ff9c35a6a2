package dev.holdfast.runtime.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A Bloom filter that grows: it can say that a key was certainly never added. Each key's bits lie
 * in one word of a segment, so a look costs one memory access for each.
 */
public final class KeyFilter {
  private static final int PAGE_BITS = 14;
  private static final int PAGE_WORDS = 1 << PAGE_BITS;

  /** The next segment's pages are made this many keys apart, so that no turn pays for all. */
  private static final int KEYS_BETWEEN_PAGES = 256;

  /**
   * Each full segment adds its false alarms, and each of those is a read. Small ones can afford far
   * fewer. Together they take 83 MiB, and hold 89 million keys: a generation at 22,000 a second.
   */
  private static final List<Shape> SHAPES =
      List.of(
          new Shape(1 << 6, 2, true),
          new Shape(1 << 9, 2, true),
          new Shape(1 << 12, 2, true),
          new Shape(1 << 15, 2, true),
          new Shape(1 << 18, 2, true),
          new Shape(1 << 20, 4, true),
          new Shape(3 << 20, 5, true),
          new Shape(6 << 20, 11, false));

  private static final int CACHED_SEGMENTS = 1;

  private Segment[] segments = {};
  private final List<long[]> nextPages = new ArrayList<>(0);
  private long room;
  private long weightBytes;

  /** Keeps the compiler from dropping loads that are made early only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /** A key sets six bits in a roomy word, and four in any other. */
  private record Shape(int words, int keysPerWord, boolean isRoomy) {
    int pages() {
      return Math.ceilDiv(words, PAGE_WORDS);
    }
  }

  private static final class Segment {
    private final long[][] pages;
    private final int words;
    private final long extraBits;

    Segment(Shape shape, long[][] pages) {
      this.pages = pages;
      words = shape.words;
      extraBits = shape.isRoomy ? -1 : 0;
    }

    /** Returns whether any of the bits was new. */
    boolean add(long hash) {
      int word = wordOf(hash);
      long[] page = pages[word >>> PAGE_BITS];
      long before = page[word & (PAGE_WORDS - 1)];
      long after = before | fewBitsOf(hash) | (extraBitsOf(hash) & extraBits);
      page[word & (PAGE_WORDS - 1)] = after;
      return after != before;
    }

    long word(long hash) {
      int word = wordOf(hash);
      return pages[word >>> PAGE_BITS][word & (PAGE_WORDS - 1)];
    }

    private int wordOf(long hash) {
      return (int) Math.unsignedMultiplyHigh(hash, words);
    }
  }

  private static long fewBitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }

  private static long extraBitsOf(long hash) {
    return 1L << (hash >>> 24) | 1L << (hash >>> 30);
  }

  /** Notes a key, by its hash. */
  public void add(long hash) {
    if (segments.length < SHAPES.size()) {
      growTowards(SHAPES.get(segments.length));
    }
    Segment last = segments[segments.length - 1];
    // A few keys that are evicted again and again must not make it grow for ever.
    room -= last.add(hash) ? 1 : 0;
  }

  /** Returns false only if the key was never added. */
  public boolean mayHave(long hash) {
    long few = fewBitsOf(hash);
    long extra = extraBitsOf(hash);
    for (Segment segment : segments) {
      if ((~segment.word(hash) & (few | (extra & segment.extraBits))) == 0) {
        return true;
      }
    }
    return false;
  }

  /** Loads the words of these hashes in the segments that are too large to stay in a cache. */
  void prefetch(long[] hashes) {
    long sum = 0;
    for (int i = CACHED_SEGMENTS; i < segments.length; i++) {
      Segment segment = segments[i];
      for (long hash : hashes) {
        sum += segment.word(hash);
      }
    }
    touched = sum;
  }

  /** Returns whether it is out of room, and so says "perhaps" ever more often. */
  boolean isFull() {
    return room < 0;
  }

  /** Returns how much memory this holds. */
  long weightBytes() {
    return weightBytes;
  }

  private void growTowards(Shape next) {
    while (Math.max(0, room) < (long) (next.pages() - nextPages.size()) * KEYS_BETWEEN_PAGES
        && (room <= 0 || next.pages() > 1)) {
      var page = new long[Math.min(next.words, PAGE_WORDS)];
      nextPages.add(page);
      weightBytes += (long) page.length * Long.BYTES;
    }
    if (room <= 0) {
      Segment[] more = Arrays.copyOf(segments, segments.length + 1);
      more[segments.length] = new Segment(next, nextPages.toArray(new long[0][]));
      nextPages.clear();
      segments = more;
      room = (long) next.words * next.keysPerWord;
    }
  }
}
