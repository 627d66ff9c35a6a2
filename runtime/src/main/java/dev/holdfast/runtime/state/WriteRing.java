package dev.holdfast.runtime.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The records of {@link RecentWrites}, packed into one array. A record is a hash, a stamp, a link
 * to an earlier record, two lengths, a mark, its key without the table's prefix, and its value.
 *
 * <p>A record is known by its <em>position</em>, which is above 0 and never used again. So whoever
 * kept one can tell that its record has gone, and need not be told.
 */
final class WriteRing {
  private static final int STAMP_AT = Long.BYTES;
  private static final int LINK_AT = STAMP_AT + Long.BYTES;
  private static final int VALUE_LENGTH_AT = LINK_AT + Integer.BYTES;
  private static final int KEY_LENGTH_AT = VALUE_LENGTH_AT + Short.BYTES;
  private static final int MARK_AT = KEY_LENGTH_AT + 1;
  private static final int KEY_AT = MARK_AT + 1;

  static final int RECORD_BYTES_MIN = KEY_AT;

  private static final int KEY_BYTES_MAX = 255;
  private static final int VALUE_BYTES_MAX = 512;
  private static final int RECORD_BYTES_MAX = KEY_AT + KEY_BYTES_MAX + VALUE_BYTES_MAX;
  private static final int NO_VALUE = -1;

  private static final VarHandle LONGS = viewOf(long[].class);
  private static final VarHandle INTS = viewOf(int[].class);
  private static final VarHandle SHORTS = viewOf(short[].class);

  private final Key prefix;
  private final int prefixLength;

  /** Has room for one record beyond the ring's capacity, so that none wraps around. */
  private byte[] bytes;

  private int mask;
  private long start = 1;
  private long end = 1;

  /** The capacity must be a power of two, and hold four of the largest records. */
  WriteRing(Key prefix, int capacity) {
    this.prefix = prefix;
    prefixLength = prefix.length();
    bytes = new byte[capacity + RECORD_BYTES_MAX];
    mask = capacity - 1;
  }

  static boolean takes(Key key, byte @Nullable [] value) {
    return key.length() <= KEY_BYTES_MAX && (value == null || value.length <= VALUE_BYTES_MAX);
  }

  /** Returns the position of the oldest record. */
  long start() {
    return start;
  }

  /** Returns the position that the next record will have. */
  long end() {
    return end;
  }

  int capacity() {
    return mask + 1;
  }

  long weightBytes() {
    return bytes.length;
  }

  boolean isFull() {
    return end - start > mask - RECORD_BYTES_MAX;
  }

  /** Returns the new record's position. The ring must not be full. */
  long append(Key key, long hash, byte @Nullable [] value, long stamp) {
    int at = offsetOf(end);
    int keyLength = key.length() - prefixLength;
    LONGS.set(bytes, at, hash);
    LONGS.set(bytes, at + STAMP_AT, stamp);
    SHORTS.set(bytes, at + VALUE_LENGTH_AT, (short) (value == null ? NO_VALUE : value.length));
    bytes[at + KEY_LENGTH_AT] = (byte) keyLength;
    bytes[at + MARK_AT] = 0;
    System.arraycopy(key.bytes(), prefixLength, bytes, at + KEY_AT, keyLength);
    if (value != null) {
      System.arraycopy(value, 0, bytes, at + KEY_AT + keyLength, value.length);
    }
    long position = end;
    end += KEY_AT + keyLength + (value == null ? 0 : value.length);
    return position;
  }

  void dropBefore(long position) {
    start = position;
  }

  /** Takes back the last records, whose positions nobody may have kept. */
  void dropFrom(long position) {
    end = position;
  }

  /** Doubles the capacity. */
  void grow() {
    int largerMask = 2 * mask + 1;
    var larger = new byte[largerMask + 1 + RECORD_BYTES_MAX];
    for (long at = start; at < end; at = next(at)) {
      System.arraycopy(bytes, offsetOf(at), larger, (int) at & largerMask, (int) (next(at) - at));
    }
    bytes = larger;
    mask = largerMask;
  }

  long next(long record) {
    return record + KEY_AT + keyLength(record) + Math.max(0, valueLength(record));
  }

  long hash(long record) {
    return (long) LONGS.get(bytes, offsetOf(record));
  }

  long stamp(long record) {
    return (long) LONGS.get(bytes, offsetOf(record) + STAMP_AT);
  }

  /** Returns the record that this one links to, or some position below the {@link #start}. */
  long link(long record) {
    return record - (int) INTS.get(bytes, offsetOf(record) + LINK_AT);
  }

  void setLink(long record, long earlier) {
    INTS.set(bytes, offsetOf(record) + LINK_AT, (int) (record - Math.max(earlier, start - 1)));
  }

  /** Returns whether the rows can do without a record, as they can if it was overwritten. */
  boolean isNeedless(long record) {
    return bytes[offsetOf(record) + MARK_AT] != 0;
  }

  void markNeedless(long record) {
    bytes[offsetOf(record) + MARK_AT] = 1;
  }

  /** Loads the cache lines that a record's key lies in. The result means nothing. */
  int touch(long record) {
    return bytes[offsetOf(record)] + bytes[offsetOf(record) + 2 * KEY_AT];
  }

  Key key(long record) {
    int length = keyLength(record);
    byte[] whole = Arrays.copyOf(prefix.bytes(), prefixLength + length);
    System.arraycopy(bytes, offsetOf(record) + KEY_AT, whole, prefixLength, length);
    return new Key(whole);
  }

  boolean hasKey(long record, Key key) {
    int from = offsetOf(record) + KEY_AT;
    int to = from + keyLength(record);
    return Arrays.equals(bytes, from, to, key.bytes(), prefixLength, key.length());
  }

  boolean haveSameKey(long one, long other) {
    int from = offsetOf(one) + KEY_AT;
    int otherFrom = offsetOf(other) + KEY_AT;
    return Arrays.equals(
        bytes, from, from + keyLength(one), bytes, otherFrom, otherFrom + keyLength(other));
  }

  /** Compares a record's key with another of its table. */
  int compare(long record, Key key) {
    int from = offsetOf(record) + KEY_AT;
    int to = from + keyLength(record);
    return Arrays.compareUnsigned(bytes, from, to, key.bytes(), prefixLength, key.length());
  }

  boolean hasValue(long record) {
    return valueLength(record) != NO_VALUE;
  }

  byte @Nullable [] value(long record) {
    int length = valueLength(record);
    int from = offsetOf(record) + KEY_AT + keyLength(record);
    return length == NO_VALUE ? null : Arrays.copyOfRange(bytes, from, from + length);
  }

  private int keyLength(long record) {
    return bytes[offsetOf(record) + KEY_LENGTH_AT] & 0xFF;
  }

  private int valueLength(long record) {
    return (short) SHORTS.get(bytes, offsetOf(record) + VALUE_LENGTH_AT);
  }

  private int offsetOf(long position) {
    return (int) position & mask;
  }

  private static VarHandle viewOf(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.nativeOrder());
  }
}
