package dev.holdfast.runtime.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Some neighbouring rows of a {@link Table}, in order, packed into a few arrays. A hot object keeps
 * some hundred thousand rows for seconds each. As objects they would be just old enough for the
 * collector to trace and move, which took half a core.
 *
 * <p>A row's record is its {@linkplain Section stamp}, two lengths, its key without the table's
 * prefix, and its value. A row with no value says that its key is absent.
 *
 * <p>A handler's read gets here, and its stack may overflow at any call. So each change makes all
 * its calls first, and then takes effect by plain assignments.
 */
final class Page {
  static final int ROWS_MAX = 64;

  /** A longer value is kept in the array that it came in, so that repacking never copies it. */
  private static final int PACKED_VALUE_BYTES_MAX = 512;

  private static final int KEY_LENGTH_AT = Long.BYTES;
  private static final int VALUE_LENGTH_AT = KEY_LENGTH_AT + Short.BYTES;
  private static final int KEY_AT = VALUE_LENGTH_AT + Short.BYTES;
  private static final short NO_VALUE = -1;
  private static final short LARGE_VALUE = -2;
  private static final int OVERHEAD_BYTES = 160;
  private static final byte[] @Nullable [] NO_LARGE_VALUES = {};

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.nativeOrder());

  /** The least key that belongs here. */
  final Key low;

  /** Whether a row was read since eviction last came by, which then spares the page once. */
  boolean wasRead;

  private final long lowHead;
  private final int prefixLength;

  /** Each row's {@link Key#headAfter}, so that a search seldom looks at a record. */
  private long[] heads;

  private int[] offsets;
  private byte[] @Nullable [] largeValues = NO_LARGE_VALUES;
  private byte[] records;
  private int end;
  private int count;
  private int valueCount;
  private long largeBytes;

  Page(Key low, int prefixLength, int rows, int bytes) {
    this.low = low;
    this.prefixLength = prefixLength;
    lowHead = low.headAfter(prefixLength);
    heads = new long[rows];
    offsets = new int[rows];
    records = new byte[bytes];
  }

  int count() {
    return count;
  }

  boolean hasValues() {
    return valueCount > 0;
  }

  long weightBytes() {
    return OVERHEAD_BYTES + records.length + 12L * heads.length + largeBytes;
  }

  boolean startsAbove(Key key, long head) {
    return head == lowHead ? key.isBelow(low) : head < lowHead;
  }

  /** Returns the key's row, or else the complement of where it belongs. */
  int find(Key key, long head) {
    int first = 0;
    int last = count - 1;
    // Most new keys belong at the end.
    for (int row = last; first <= last; row = (first + last) >>> 1) {
      int order = head == heads[row] ? compare(key, row) : Long.compare(head, heads[row]);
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

  Key key(int row) {
    int length = keyLength(row);
    byte[] whole = Arrays.copyOf(low.bytes(), prefixLength + length);
    System.arraycopy(records, offsets[row] + KEY_AT, whole, prefixLength, length);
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
    int from = offsets[row] + KEY_AT + keyLength(row);
    return Arrays.copyOfRange(records, from, from + length);
  }

  long stamp(int row) {
    return (long) LONGS.get(records, offsets[row]);
  }

  /** Adds a row at the place that {@link #find} gave. The page must not be full. */
  void insert(int row, Key key, long head, byte @Nullable [] value, long stamp) {
    if (count == heads.length) {
      int rows = Math.min(ROWS_MAX, 2 * count + 2);
      offsets = Arrays.copyOf(offsets, rows);
      heads = Arrays.copyOf(heads, rows);
    }
    byte[] large = largeOf(value);
    int offset = append(key, value, stamp);
    for (int i = count; i > row; i--) {
      heads[i] = heads[i - 1];
      offsets[i] = offsets[i - 1];
    }
    if (largeValues.length > 0) {
      for (int i = count; i > row; i--) {
        largeValues[i] = largeValues[i - 1];
      }
      largeValues[row] = large;
      largeBytes += large == null ? 0 : large.length;
    }
    heads[row] = head;
    offsets[row] = offset;
    valueCount += value == null ? 0 : 1;
    count++;
  }

  /** Gives a row another value. Only a commit does that, so the stack has room. */
  void replace(int row, Key key, byte @Nullable [] value, long stamp) {
    int formerLength = valueLength(row);
    byte[] large = largeOf(value);
    if (lengthOf(value) <= Math.max(0, formerLength)) {
      writeValue(offsets[row], keyLength(row), value, stamp);
    } else {
      int offset = append(key, value, stamp);
      offsets[row] = offset;
    }
    if (largeValues.length > 0) {
      byte[] former = largeValues[row];
      largeBytes += (large == null ? 0 : large.length) - (former == null ? 0 : former.length);
      largeValues[row] = large;
    }
    valueCount += (value == null ? 0 : 1) - (formerLength == NO_VALUE ? 0 : 1);
  }

  /** Returns an empty page to follow this one, with room for as much. */
  Page next(Key itsLow) {
    return new Page(itsLow, prefixLength, ROWS_MAX, end + end / 8);
  }

  /** Returns a page with the rows that pass a test, and room for {@code growth} times as much. */
  Page copy(Key itsLow, int growth, IntPredicate keeps) {
    int rows = 0;
    int bytes = 0;
    for (int row = 0; row < count; row++) {
      if (keeps.test(row)) {
        rows++;
        bytes += recordLength(row);
      }
    }
    var copy = new Page(itsLow, prefixLength, Math.min(ROWS_MAX, growth * rows), growth * bytes);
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
    int length = source.recordLength(row);
    System.arraycopy(source.records, source.offsets[row], records, end, length);
    heads[count] = source.heads[row];
    offsets[count++] = end;
    end += length;
    valueCount += source.hasValue(row) ? 1 : 0;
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

  /** Writes a record that no row has yet, and returns its offset. */
  private int append(Key key, byte @Nullable [] value, long stamp) {
    int keyLength = key.length() - prefixLength;
    int length = KEY_AT + keyLength + Math.max(0, lengthOf(value));
    if (end + length > records.length) {
      repack(length);
    }
    int offset = end;
    SHORTS.set(records, offset + KEY_LENGTH_AT, (short) keyLength);
    System.arraycopy(key.bytes(), prefixLength, records, offset + KEY_AT, keyLength);
    writeValue(offset, keyLength, value, stamp);
    end += length;
    return offset;
  }

  private void writeValue(int offset, int keyLength, byte @Nullable [] value, long stamp) {
    short length = lengthOf(value);
    LONGS.set(records, offset, stamp);
    SHORTS.set(records, offset + VALUE_LENGTH_AT, length);
    if (value != null && length > 0) {
      System.arraycopy(value, 0, records, offset + KEY_AT + keyLength, length);
    }
  }

  /** Leaves out the records that were replaced, and makes room for more. */
  private void repack(int moreBytes) {
    int bytes = 0;
    for (int row = 0; row < count; row++) {
      bytes += recordLength(row);
    }
    var packed = new byte[moreBytes + bytes + (count == ROWS_MAX ? bytes / 2 : bytes)];
    var places = new int[offsets.length];
    int packedEnd = 0;
    for (int row = 0; row < count; row++) {
      int length = recordLength(row);
      System.arraycopy(records, offsets[row], packed, packedEnd, length);
      places[row] = packedEnd;
      packedEnd += length;
    }
    records = packed;
    offsets = places;
    end = packedEnd;
  }

  private int compare(Key key, int row) {
    int length = keyLength(row);
    int sought = key.length() - prefixLength;
    if (Math.min(length, sought) <= Long.BYTES) {
      return sought - length; // Their heads are equal, so the shorter begins the longer.
    }
    int from = offsets[row] + KEY_AT;
    return Arrays.compareUnsigned(
        key.bytes(), prefixLength, key.length(), records, from, from + length);
  }

  private int recordLength(int row) {
    return KEY_AT + keyLength(row) + Math.max(0, valueLength(row));
  }

  private int keyLength(int row) {
    return (short) SHORTS.get(records, offsets[row] + KEY_LENGTH_AT);
  }

  private int valueLength(int row) {
    return (short) SHORTS.get(records, offsets[row] + VALUE_LENGTH_AT);
  }

  private static short lengthOf(byte @Nullable [] value) {
    if (value == null) {
      return NO_VALUE;
    }
    return value.length > PACKED_VALUE_BYTES_MAX ? LARGE_VALUE : (short) value.length;
  }
}
