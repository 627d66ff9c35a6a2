package dev.holdfast.runtime.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of fixed size, with some of the rows of {@link HashedRows}. A row is known by the
 * offset of its record: a stamp, two lengths, its key without the table's prefix, and its value.
 */
final class Bucket {
  private static final int KEY_LENGTH_AT = Long.BYTES;
  private static final int VALUE_LENGTH_AT = KEY_LENGTH_AT + Integer.BYTES;
  private static final int KEY_AT = VALUE_LENGTH_AT + Integer.BYTES;
  private static final int NO_VALUE = -1;
  private static final int SPARE_ROWS = 32;
  private static final int SPARE_BYTES = 4 << 10;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final Key prefix;

  /** Open addressing, at most half full. Each is 0, or a hash above one more than its row. */
  private final long[] slots;

  private final byte[] records;
  private int end;
  private int count;

  /** At least the size of the records that are replaced, or have no value. */
  private long wastedBytes;

  Bucket(Key prefix, int rows, int bytes) {
    this.prefix = prefix;
    slots = new long[rows == 0 ? 1 : Integer.highestOneBit(4 * rows - 1)];
    records = new byte[bytes];
  }

  long weightBytes() {
    return (slots.length - 1L) * Long.BYTES + records.length;
  }

  int sizeOf(Key key, byte @Nullable [] value) {
    return KEY_AT + key.length() - prefix.length() + (value == null ? 0 : value.length);
  }

  boolean hasRoomFor(int bytes) {
    return count < slots.length / 2 && bytes <= records.length - end;
  }

  boolean isNearlyFull() {
    return count > 0 && !hasRoomFor(records.length / 4);
  }

  /** Returns the key's slot, or else the free one where it belongs. */
  int find(Key key, int hash) {
    int slot = hash & (slots.length - 1);
    while (slots[slot] != 0 && (hashIn(slot) != hash || !holds(rowIn(slot), key))) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  /** Returns -1 if the slot is free. */
  int rowIn(int slot) {
    return (int) slots[slot] - 1;
  }

  int[] rows() {
    var rows = new int[count];
    for (int slot = 0, found = 0; found < count; slot++) {
      if (slots[slot] != 0) {
        rows[found++] = rowIn(slot);
      }
    }
    return rows;
  }

  Key key(int row) {
    byte[] whole = Arrays.copyOf(prefix.bytes(), prefix.length() + keyLength(row));
    System.arraycopy(records, row + KEY_AT, whole, prefix.length(), keyLength(row));
    return new Key(whole);
  }

  boolean hasValue(int row) {
    return valueLength(row) != NO_VALUE;
  }

  byte @Nullable [] value(int row) {
    int from = row + KEY_AT + keyLength(row);
    return hasValue(row) ? Arrays.copyOfRange(records, from, from + valueLength(row)) : null;
  }

  long stamp(int row) {
    return (long) LONGS.get(records, row);
  }

  /** As {@link RowSet#put}. There must be room. */
  long put(Key key, int hash, byte @Nullable [] value, long stamp) {
    int slot = find(key, hash);
    int row = rowIn(slot);
    if (row >= 0 && stamp == Section.STORED) {
      return stamp(row);
    }
    long kept = row >= 0 && Section.isSame(stamp(row), stamp) ? stamp(row) : stamp;
    int bytes = sizeOf(key, value);
    wastedBytes += value == null || row >= 0 ? Math.max(bytes, row < 0 ? 0 : recordLength(row)) : 0;
    if (row >= 0 && bytes <= recordLength(row)) {
      write(row, key, value, kept);
    } else {
      write(end, key, value, kept);
      link(slot, hash, bytes);
    }
    return kept;
  }

  /**
   * Returns a bucket with the rows that pass a test, and room for as many again.
   *
   * @param nextBytes the size of a row that is about to be put, or 0
   */
  Bucket copy(int nextBytes, IntPredicate keeps) {
    int rows = 0;
    int bytes = 0;
    for (int slot = 0; slot < slots.length; slot++) {
      if (slots[slot] != 0 && keeps.test(rowIn(slot))) {
        rows++;
        bytes += recordLength(rowIn(slot));
      }
    }
    var copy =
        nextBytes == 0
            ? new Bucket(prefix, rows + rows / 2, 2 * bytes)
            : new Bucket(prefix, rows + rows / 2 + SPARE_ROWS, 2 * bytes + nextBytes + SPARE_BYTES);
    for (int slot = 0; copy.count < rows; slot++) {
      if (slots[slot] != 0 && keeps.test(rowIn(slot))) {
        copy.add(hashIn(slot), records, rowIn(slot), recordLength(rowIn(slot)));
      }
    }
    return copy;
  }

  /** Returns a bucket with room for another row. It may lack the applied rows with no value. */
  Bucket withRoomFor(int bytes, long applied) {
    if (wastedBytes > end / 4) {
      return copy(bytes, row -> hasValue(row) || stamp(row) >= applied);
    }
    // With so little to leave out, looking at each record would cost more than it saves.
    var grown = new Bucket(prefix, count + count / 2 + SPARE_ROWS, 2 * end + bytes + SPARE_BYTES);
    System.arraycopy(records, 0, grown.records, 0, end);
    for (int slot = 0; slot < slots.length; slot++) {
      if (slots[slot] != 0) {
        grown.slots[grown.freeSlotFor(hashIn(slot))] = slots[slot];
      }
    }
    grown.end = end;
    grown.count = count;
    grown.wastedBytes = wastedBytes;
    return grown;
  }

  private void add(int hash, byte[] source, int row, int bytes) {
    System.arraycopy(source, row, records, end, bytes);
    link(freeSlotFor(hash), hash, bytes);
  }

  private int freeSlotFor(int hash) {
    int slot = hash & (slots.length - 1);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  /** Makes the record that has just been written at the end a row. */
  private void link(int slot, int hash, int bytes) {
    count += slots[slot] == 0 ? 1 : 0;
    slots[slot] = (long) hash << Integer.SIZE | (end + 1);
    end += bytes;
  }

  private void write(int row, Key key, byte @Nullable [] value, long stamp) {
    int keyLength = key.length() - prefix.length();
    LONGS.set(records, row, stamp);
    INTS.set(records, row + KEY_LENGTH_AT, keyLength);
    INTS.set(records, row + VALUE_LENGTH_AT, value == null ? NO_VALUE : value.length);
    System.arraycopy(key.bytes(), prefix.length(), records, row + KEY_AT, keyLength);
    if (value != null) {
      System.arraycopy(value, 0, records, row + KEY_AT + keyLength, value.length);
    }
  }

  private boolean holds(int row, Key key) {
    int from = row + KEY_AT;
    return Arrays.equals(
        records, from, from + keyLength(row), key.bytes(), prefix.length(), key.length());
  }

  private int hashIn(int slot) {
    return (int) (slots[slot] >>> Integer.SIZE);
  }

  private int recordLength(int row) {
    return KEY_AT + keyLength(row) + Math.max(0, valueLength(row));
  }

  private int keyLength(int row) {
    return (int) INTS.get(records, row + KEY_LENGTH_AT);
  }

  private int valueLength(int row) {
    return (int) INTS.get(records, row + VALUE_LENGTH_AT);
  }
}
