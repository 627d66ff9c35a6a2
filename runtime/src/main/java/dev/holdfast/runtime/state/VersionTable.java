package dev.holdfast.runtime.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of keys and their values, packed into two arrays. A hot object keeps some hundred
 * thousand for a fraction of a second each. As objects they would be just old enough for the
 * collector to trace and move, which took half a core and slowed every turn.
 *
 * <p>A slot stands for a hash, and leads to a chain of the records that have it, newest first. So a
 * write need not look at the record that it replaces, which has usually left the processor's cache.
 * A record is the offset of the next in its chain, the key's length, the value's length, the key
 * and the value.
 */
final class VersionTable {
  private static final int KEY_LENGTH_AT = Integer.BYTES;
  private static final int VALUE_LENGTH_AT = 2 * Integer.BYTES;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int NO_RECORD = -1;
  private static final int NO_VALUE = -1;
  private static final int SLOTS_MIN = 8;
  private static final ByteBuffer NO_RECORDS = ByteBuffer.allocate(0);

  /** A record this near the end is cheap to look at, so a counter is overwritten where it lies. */
  private static final int WARM_BYTES = 64 << 10;

  private ByteBuffer records = NO_RECORDS;
  private int end;

  /** Open addressing. Each is 0, or a hash above one more than its newest record's offset. */
  private long[] slots = new long[1];

  private int count;

  @Nullable Version get(Key key, int hash) {
    int offset = offsetOf(slots[find(hash)]);
    while (offset != NO_RECORD && !holds(offset, key)) {
      offset = records.getInt(offset);
    }
    if (offset == NO_RECORD) {
      return null;
    }
    int length = valueLength(offset);
    int from = offset + HEADER_BYTES + key.length();
    return new Version(
        key, length == NO_VALUE ? null : Arrays.copyOfRange(records.array(), from, from + length));
  }

  void put(Key key, int hash, byte @Nullable [] value) {
    if (2 * (count + 1) > slots.length) {
      growSlots();
    }
    int length = value == null ? NO_VALUE : value.length;
    int index = find(hash);
    int offset = offsetOf(slots[index]);
    boolean warm = offset != NO_RECORD && end - offset <= WARM_BYTES;
    if (!warm || valueLength(offset) < length || !holds(offset, key)) {
      int next = offset;
      count += next == NO_RECORD ? 1 : 0;
      offset = allocate(HEADER_BYTES + key.length() + Math.max(0, length));
      records.putInt(offset, next).putInt(offset + KEY_LENGTH_AT, key.length());
      System.arraycopy(key.bytes(), 0, records.array(), offset + HEADER_BYTES, key.length());
    }
    records.putInt(offset + VALUE_LENGTH_AT, length);
    if (value != null) {
      System.arraycopy(value, 0, records.array(), offset + HEADER_BYTES + key.length(), length);
    }
    // Last, because a handler's read gets here, and its stack may overflow at any call.
    slots[index] = (long) hash << Integer.SIZE | (offset + 1);
  }

  /** Forgets every key, and keeps the memory for the next ones. */
  VersionTable cleared() {
    Arrays.fill(slots, 0);
    count = 0;
    end = 0;
    return this;
  }

  long usedBytes() {
    return end + 2L * count * Long.BYTES;
  }

  long weightBytes() {
    return records.capacity() + (long) slots.length * Long.BYTES;
  }

  /** Returns the index of the hash's slot, or else of the free one where it belongs. */
  private int find(int hash) {
    int index = home(hash);
    while (slots[index] != 0 && hashOf(slots[index]) != hash) {
      index = next(index);
    }
    return index;
  }

  private boolean holds(int offset, Key key) {
    int from = offset + HEADER_BYTES;
    int to = from + records.getInt(offset + KEY_LENGTH_AT);
    return Arrays.equals(records.array(), from, to, key.bytes(), 0, key.length());
  }

  private int allocate(int bytes) {
    int offset = end;
    end = Math.addExact(end, bytes);
    if (end > records.capacity()) {
      records = ByteBuffer.wrap(Arrays.copyOf(records.array(), Math.max(end, end + end / 2)));
    }
    return offset;
  }

  /** The table is replaced only once it is whole, or an overflow of the stack would lose writes. */
  private void growSlots() {
    long[] grown = new long[Math.max(SLOTS_MIN, 2 * slots.length)];
    int mask = grown.length - 1;
    for (long slot : slots) {
      if (slot != 0) {
        int index = hashOf(slot) & mask;
        while (grown[index] != 0) {
          index = (index + 1) & mask;
        }
        grown[index] = slot;
      }
    }
    slots = grown;
  }

  private int home(int hash) {
    return hash & (slots.length - 1);
  }

  private int next(int index) {
    return (index + 1) & (slots.length - 1);
  }

  private int valueLength(int offset) {
    return records.getInt(offset + VALUE_LENGTH_AT);
  }

  private static int hashOf(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int offsetOf(long slot) {
    return (int) slot - 1;
  }
}
