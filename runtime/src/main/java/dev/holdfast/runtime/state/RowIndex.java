package dev.holdfast.runtime.state;

import java.util.Arrays;

/**
 * Finds a key's record in a {@link RowLog}. It is some hash tables with open addressing,
 * each at most half full, and each resized by itself so that no turn pays for all.
 *
 * <p>A slot is 0, or a <em>tag</em> above a record's address. The tag is the low half of the key's
 * hash, so resizing looks at no record.
 */
final class RowIndex {
  private static final int SEGMENT_BITS = 5;
  private static final int SLOTS_MIN = 16;
  private static final long[] NO_SLOTS = {0};

  private final RowLog log;
  private final long[][] segments = new long[1 << SEGMENT_BITS][];
  private final int[] counts = new int[segments.length];

  /** One less than each segment's length, so that a search need not wait for that to be loaded. */
  private final int[] masks = new int[segments.length];

  private long weightBytes;

  RowIndex(RowLog log) {
    this.log = log;
    Arrays.fill(segments, NO_SLOTS);
  }

  long weightBytes() {
    return weightBytes;
  }

  /** Returns the key's record, or {@link RowLog#NONE}. */
  int find(Key key, int tag) {
    long[] slots = segments[segmentOf(tag)];
    int mask = masks[segmentOf(tag)];
    int at = tag & mask;
    while (slots[at] != 0 && (tagIn(slots[at]) != tag || !log.hasKey((int) slots[at], key))) {
      at = (at + 1) & mask;
    }
    return (int) slots[at];
  }

  /** Returns the record that a search for this tag would look at first, or {@link RowLog#NONE}. */
  int peek(int tag) {
    long[] slots = segments[segmentOf(tag)];
    long slot = slots[tag & masks[segmentOf(tag)]];
    return tagIn(slot) == tag ? (int) slot : RowLog.NONE;
  }

  /** Puts a record in the place of its key's former one, which may be {@link RowLog#NONE}. */
  void put(int tag, int former, int record) {
    int segment = segmentOf(tag);
    if (2 * counts[segment] >= masks[segment]) {
      resize(segment);
    }
    long[] slots = segments[segment];
    int at = slotOf(former, tag, slots);
    slots[at] = (long) tag << Integer.SIZE | (record & 0xFFFF_FFFFL);
    counts[segment] += former == RowLog.NONE ? 1 : 0;
  }

  /** Returns whether a record is its key's. */
  boolean contains(int record) {
    int tag = (int) log.hash(record);
    long[] slots = segments[segmentOf(tag)];
    return slots[slotOf(record, tag, slots)] != 0;
  }

  /** Forgets a record that is its key's, and with it the key. */
  void remove(int record) {
    int tag = (int) log.hash(record);
    int segment = segmentOf(tag);
    if (counts[segment] < masks[segment] / 16) {
      resize(segment);
    }
    long[] slots = segments[segment];
    int mask = slots.length - 1;
    int gap = slotOf(record, tag, slots);
    // Whatever was pushed past the gap moves back. No call may come between these assignments.
    for (int at = (gap + 1) & mask; slots[at] != 0; at = (at + 1) & mask) {
      if (((at - (int) (slots[at] >>> Integer.SIZE)) & mask) >= ((at - gap) & mask)) {
        slots[gap] = slots[at];
        gap = at;
      }
    }
    slots[gap] = 0;
    if (--counts[segment] == 0) {
      weightBytes -= (slots.length - 1L) * Long.BYTES;
      segments[segment] = NO_SLOTS;
      masks[segment] = 0;
    }
  }

  private void resize(int segment) {
    long[] slots = segments[segment];
    var resized = new long[Math.max(SLOTS_MIN, Integer.highestOneBit(4 * counts[segment] + 3))];
    int mask = resized.length - 1;
    for (long slot : slots) {
      if (slot != 0) {
        int at = tagIn(slot) & mask;
        while (resized[at] != 0) {
          at = (at + 1) & mask;
        }
        resized[at] = slot;
      }
    }
    weightBytes += (long) (resized.length - slots.length) * Long.BYTES;
    segments[segment] = resized;
    masks[segment] = mask;
  }

  private static int slotOf(int record, int tag, long[] slots) {
    int mask = slots.length - 1;
    int at = tag & mask;
    while (slots[at] != 0 && (int) slots[at] != record) {
      at = (at + 1) & mask;
    }
    return at;
  }

  private static int tagIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int segmentOf(int tag) {
    return tag >>> (Integer.SIZE - SEGMENT_BITS);
  }
}
