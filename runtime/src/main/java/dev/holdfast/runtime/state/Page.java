package dev.holdfast.runtime.state;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Some neighbouring rows of {@link SortedRows}. A row has a slot of three numbers, and a record:
 * its key without the table's prefix, and then its value.
 */
final class Page {
  static final int ROWS_MAX = 64;

  /** A longer value is kept in the array that it came in, so that repacking never copies it. */
  private static final int PACKED_VALUE_BYTES_MAX = 512;

  /** The key's {@linkplain Stem head}, so that a search seldom looks at a record. */
  private static final int HEAD = 0;

  /** See {@link Section}. */
  private static final int STAMP = 1;

  /**
   * The record's offset, in 8 bits the room that is spare after it, and in 16 bits each the length
   * of its key and that of its value.
   */
  private static final int PLACE = 2;

  private static final int SLOT = 3;

  private static final int SPARE_BYTES_MAX = 0xFF;

  /** The slot this many rows away lies in the next cache line. */
  private static final int NEAR_ROWS = 2;

  private static final int LINE_BYTES = 64;
  private static final int NO_VALUE = -1;
  private static final int LARGE_VALUE = -2;
  private static final int OVERHEAD_BYTES = 136;
  private static final byte[] NO_RECORDS = {};
  private static final byte[] @Nullable [] NO_LARGE_VALUES = {};

  /** The least key that belongs here. */
  final Key low;

  /**
   * Whether a row was read or written since eviction last came by, which then spares the page once.
   * If writes did not count, it could stay at a growing end, and evict each row before its read.
   */
  boolean wasUsed;

  private final Stem stem;
  private final int prefixLength;
  private long[] slots;
  private byte[] records;
  private byte[] @Nullable [] largeValues = NO_LARGE_VALUES;
  private int end;
  private int count;
  private int valueCount;
  private int largeBytes;

  // Copies of what the slots say, which are far away in memory.
  private long firstHead;
  private long lastHead;
  private int usualLength;

  /** Keeps the compiler from dropping loads that are made early only to fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  Page(Key low, Stem stem, int rows, int bytes) {
    this.low = low;
    this.stem = stem;
    prefixLength = stem.tableLength();
    slots = new long[SLOT * rows];
    records = bytes == 0 ? NO_RECORDS : new byte[bytes];
  }

  int count() {
    return count;
  }

  boolean hasValues() {
    return valueCount > 0;
  }

  long weightBytes() {
    long words = (long) slots.length + largeValues.length;
    return OVERHEAD_BYTES + Long.BYTES * words + records.length + largeBytes;
  }

  /** Returns the key's row, or else the complement of where it belongs. */
  int find(Key key) {
    long head = stem.headOf(key);
    if (count == 0 || head > lastHead) {
      return ~count;
    }
    // Unlike those of a binary search, these loads do not wait for each other.
    int first = guess(head);
    touched = touchRecord(first);
    while (first > 0 && head(first - 1) >= head) {
      first--;
    }
    while (head(first) < head) {
      first++;
    }
    int last = first - 1;
    while (last + 1 < count && head(last + 1) == head) {
      last++;
    }
    while (first <= last) {
      int row = (first + last) >>> 1;
      int order = compare(key, row);
      if (order == 0) {
        return row;
      } else if (order > 0) {
        first = row + 1;
      } else {
        last = row - 1;
      }
    }
    return ~first;
  }

  /** The first step of {@link RowSet#prefetch}. The result means nothing. */
  int touch() {
    return count + (int) lastHead;
  }

  /** The second step, for which the first has found the arrays. */
  int touch(Key key) {
    long head = stem.headOf(key);
    if (count == 0 || head > lastHead) {
      return 0;
    }
    int row = guess(head);
    return offset(Math.max(0, row - NEAR_ROWS))
        + offset(row)
        + offset(Math.min(count - 1, row + NEAR_ROWS))
        + touchRecord(row);
  }

  /** Loads the place where a row's record is if all were appended in order, and are as long. */
  private int touchRecord(int row) {
    int offset = row * usualLength;
    return offset < end ? records[offset] + records[Math.min(end - 1, offset + LINE_BYTES)] : 0;
  }

  private long head(int row) {
    return slots[SLOT * row + HEAD];
  }

  /** Returns where a head would be among evenly spread ones, as counts and times nearly are. */
  private int guess(long head) {
    if (head <= firstHead || head >= lastHead) {
      return head >= lastHead ? count - 1 : 0;
    }
    double part = (double) ((head - firstHead) >>> 1) / ((lastHead - firstHead) >>> 1);
    return (int) (part * (count - 1) + 0.5);
  }

  Key key(int row) {
    int length = keyLength(row);
    byte[] whole = Arrays.copyOf(low.bytes(), prefixLength + length);
    System.arraycopy(records, offset(row), whole, prefixLength, length);
    return new Key(whole);
  }

  boolean hasValue(int row) {
    return valueLength(row) != NO_VALUE;
  }

  byte @Nullable [] value(int row) {
    int length = valueLength(row);
    if (length < 0) {
      return length == NO_VALUE ? null : largeValues[row];
    }
    var value = new byte[length];
    System.arraycopy(records, offset(row) + keyLength(row), value, 0, length);
    return value;
  }

  long stamp(int row) {
    return slots[SLOT * row + STAMP];
  }

  /**
   * Adds a row at the place that {@link #find} gave. The page must not be full.
   *
   * @param spareBytes by how much its value may grow and stay in its place
   */
  void insert(int row, Key key, byte @Nullable [] value, long stamp, int spareBytes) {
    if (SLOT * count == slots.length) {
      slots = Arrays.copyOf(slots, SLOT * Math.min(ROWS_MAX, 2 * count + 2));
    }
    byte[] large = largeOf(value);
    long place = append(key, value, spareBytes);
    long head = stem.headOf(key);
    int slot = SLOT * row;
    if (row < count) {
      System.arraycopy(slots, slot, slots, slot + SLOT, SLOT * count - slot);
    }
    if (largeValues.length > 0) {
      for (int i = count; i > row; i--) {
        largeValues[i] = largeValues[i - 1];
      }
      largeValues[row] = large;
      largeBytes += large == null ? 0 : large.length;
    }
    slots[slot + HEAD] = head;
    slots[slot + STAMP] = stamp;
    slots[slot + PLACE] = place;
    valueCount += value == null ? 0 : 1;
    firstHead = row == 0 ? head : firstHead;
    lastHead = row == count ? head : lastHead;
    usualLength = end / (count + 1);
    count++;
  }

  /**
   * Gives a row another value. If the stack overflows meanwhile, it must be done again before any
   * read.
   */
  void replace(int row, Key key, byte @Nullable [] value, long stamp) {
    int formerLength = valueLength(row);
    byte[] large = largeOf(value);
    int spareBytes = Math.max(0, formerLength) + spare(row) - Math.max(0, lengthOf(value));
    long place =
        spareBytes >= 0
            ? writeValue(offset(row), Math.min(spareBytes, SPARE_BYTES_MAX), keyLength(row), value)
            : append(key, value, 0);
    slots[SLOT * row + STAMP] = stamp;
    slots[SLOT * row + PLACE] = place;
    if (largeValues.length > 0) {
      byte[] former = largeValues[row];
      largeBytes += (large == null ? 0 : large.length) - (former == null ? 0 : former.length);
      largeValues[row] = large;
    }
    valueCount += (value == null ? 0 : 1) - (formerLength == NO_VALUE ? 0 : 1);
  }

  /** Returns by how much a value is longer than a row's, or 0 unless both are packed. */
  int growthOf(int row, byte @Nullable [] value) {
    return valueLength(row) < 0 || lengthOf(value) < 0 ? 0 : lengthOf(value) - valueLength(row);
  }

  /** Returns an empty page to follow this one, with room for as much. */
  Page next(Key itsLow) {
    return new Page(itsLow, stem.between(key(0), itsLow), ROWS_MAX, end + end / 8);
  }

  /** Returns a page with the rows that pass a test, and room for {@code growth} times as much. */
  Page copy(Key itsLow, int growth, IntPredicate keeps) {
    int rows = 0;
    int bytes = 0;
    int first = 0;
    int last = 0;
    for (int row = 0; row < count; row++) {
      if (keeps.test(row)) {
        first = rows++ == 0 ? row : first;
        last = row;
        bytes += recordLength(row);
      }
    }
    Stem itsStem = rows == 0 ? stem : stem.between(key(first), key(last));
    var copy = new Page(itsLow, itsStem, Math.min(ROWS_MAX, growth * rows), growth * bytes);
    for (int row = 0; copy.count < rows; row++) {
      if (keeps.test(row)) {
        copy.add(this, row);
      }
    }
    return copy;
  }

  private void add(Page source, int row) {
    byte[] large = source.valueLength(row) == LARGE_VALUE ? largeOf(source.value(row)) : null;
    if (large != null) {
      largeValues[count] = large;
      largeBytes += large.length;
    }
    end = source.copyRow(row, slots, count, records, end);
    if (!stem.equals(source.stem)) {
      slots[SLOT * count + HEAD] = stem.headOf(source.key(row));
    }
    firstHead = slots[HEAD];
    lastHead = slots[SLOT * count + HEAD];
    usualLength = end / (count + 1);
    count++;
    valueCount += source.hasValue(row) ? 1 : 0;
  }

  /** Returns where the copy of the record ends. */
  private int copyRow(int row, long[] toSlots, int toRow, byte[] toRecords, int toOffset) {
    int length = recordLength(row);
    System.arraycopy(records, offset(row), toRecords, toOffset, length);
    toSlots[SLOT * toRow + HEAD] = slots[SLOT * row + HEAD];
    toSlots[SLOT * toRow + STAMP] = stamp(row);
    toSlots[SLOT * toRow + PLACE] = placeOf(toOffset, 0, keyLength(row), valueLength(row));
    return toOffset + length;
  }

  /** Returns the value if it is too long to pack, and makes room for such values. */
  private byte @Nullable [] largeOf(byte @Nullable [] value) {
    if (lengthOf(value) != LARGE_VALUE) {
      return null;
    }
    if (largeValues.length == 0) {
      largeValues = new byte[ROWS_MAX][];
    }
    return value;
  }

  /** Writes a record that no row has yet, and returns its place. */
  private long append(Key key, byte @Nullable [] value, int spareBytes) {
    int keyLength = key.length() - prefixLength;
    int length = keyLength + Math.max(0, lengthOf(value)) + spareBytes;
    if (end + length > records.length) {
      repack(length);
    }
    key.copyTo(prefixLength, records, end);
    long place = writeValue(end, spareBytes, keyLength, value);
    end += length;
    return place;
  }

  private long writeValue(int offset, int spareBytes, int keyLength, byte @Nullable [] value) {
    int length = lengthOf(value);
    if (value != null && length > 0) {
      System.arraycopy(value, 0, records, offset + keyLength, length);
    }
    return placeOf(offset, spareBytes, keyLength, length);
  }

  /** Leaves out the records that were replaced, and makes room for more. */
  private void repack(int moreBytes) {
    int bytes = 0;
    for (int row = 0; row < count; row++) {
      bytes += recordLength(row);
    }
    int capacity = moreBytes + bytes + (count == ROWS_MAX ? bytes / 2 : bytes);
    if (bytes == end) {
      records = Arrays.copyOf(records, capacity);
      return;
    }
    var packed = new byte[capacity];
    var moved = new long[slots.length];
    int packedEnd = 0;
    for (int row = 0; row < count; row++) {
      packedEnd = copyRow(row, moved, row, packed, packedEnd);
    }
    records = packed;
    slots = moved;
    end = packedEnd;
    usualLength = end / (count == 0 ? 1 : count);
  }

  private int compare(Key key, int row) {
    int length = keyLength(row);
    int sought = key.length() - prefixLength;
    if (prefixLength + Math.min(length, sought) <= stem.bytesSharedWith(slots[SLOT * row + HEAD])) {
      return sought - length; // Their heads are equal, so the shorter begins the longer.
    }
    int from = offset(row);
    return Arrays.compareUnsigned(
        key.bytes(), prefixLength, key.length(), records, from, from + length);
  }

  private int recordLength(int row) {
    return keyLength(row) + Math.max(0, valueLength(row));
  }

  private int offset(int row) {
    return (int) (slots[SLOT * row + PLACE] >>> (Integer.SIZE + Byte.SIZE));
  }

  private int spare(int row) {
    return (int) (slots[SLOT * row + PLACE] >>> Integer.SIZE) & SPARE_BYTES_MAX;
  }

  private int keyLength(int row) {
    return (char) (slots[SLOT * row + PLACE] >>> Short.SIZE);
  }

  private int valueLength(int row) {
    return (short) slots[SLOT * row + PLACE];
  }

  private static long placeOf(long offset, long spareBytes, long keyLength, int valueLength) {
    return (offset << Byte.SIZE | spareBytes) << Integer.SIZE
        | keyLength << Short.SIZE
        | (char) valueLength;
  }

  private static int lengthOf(byte @Nullable [] value) {
    if (value == null) {
      return NO_VALUE;
    }
    return value.length > PACKED_VALUE_BYTES_MAX ? LARGE_VALUE : value.length;
  }
}
