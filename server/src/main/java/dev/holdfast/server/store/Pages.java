package dev.holdfast.server.store;

import dev.holdfast.replication.Invariant;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes, packed end to end into a few arrays, so that the collector has next to nothing to trace.
 * Each is known by its address, and later ones have higher addresses. One thread appends, and any
 * thread may read a write whose address it has been safely given.
 */
final class Pages {
  /** The address of no write. It is below all others. */
  static final int NONE = -1;

  static final int ADDRESS_BITS = 28;

  private static final int OFFSET_BITS = 17;
  private static final int PAGE_BYTES_MIN = 1 << 10;
  private static final int PAGE_BYTES_MAX = 1 << OFFSET_BITS;
  private static final int PAGES_MAX = 1 << (ADDRESS_BITS - OFFSET_BITS);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  // The fields of a write. The value follows the key.
  private static final int PREVIOUS = 0;
  private static final int KEY_LENGTH = 4;
  private static final int VALUE_LENGTH = 8;
  private static final int KEY = 12;

  private static final int DELETED = -1;

  private volatile byte[][] pages = {new byte[PAGE_BYTES_MIN]};
  private int offset;
  private long bytes = PAGE_BYTES_MIN;

  /** Returns the address of a new write, which replaces {@code previous}. Null deletes. */
  int append(byte[] key, byte @Nullable [] value, int previous) {
    int size = KEY + key.length + (value == null ? 0 : value.length);
    byte[] page = pageWithRoomFor(size);
    int at = offset;
    offset += size;
    INTS.set(page, at + PREVIOUS, previous);
    INTS.set(page, at + KEY_LENGTH, key.length);
    INTS.set(page, at + VALUE_LENGTH, value == null ? DELETED : value.length);
    System.arraycopy(key, 0, page, at + KEY, key.length);
    if (value != null) {
      System.arraycopy(value, 0, page, at + KEY + key.length, value.length);
    }
    return (pages.length - 1) << OFFSET_BITS | at;
  }

  /** For the thread that appends. */
  long bytes() {
    return bytes;
  }

  int previous(int write) {
    return field(write, PREVIOUS);
  }

  boolean isDelete(int write) {
    return valueLength(write) == DELETED;
  }

  byte[] key(int write) {
    return Arrays.copyOfRange(page(write), keyStart(write), keyEnd(write));
  }

  byte @Nullable [] value(int write) {
    int start = keyEnd(write);
    return isDelete(write)
        ? null
        : Arrays.copyOfRange(page(write), start, start + valueLength(write));
  }

  int compareKey(int write, byte[] key) {
    return Arrays.compareUnsigned(page(write), keyStart(write), keyEnd(write), key, 0, key.length);
  }

  int compareKeys(int a, int b) {
    return Arrays.compareUnsigned(page(a), keyStart(a), keyEnd(a), page(b), keyStart(b), keyEnd(b));
  }

  byte[] page(int write) {
    return pages[write >>> OFFSET_BITS];
  }

  int keyStart(int write) {
    return offsetOf(write) + KEY;
  }

  int keyEnd(int write) {
    return keyStart(write) + field(write, KEY_LENGTH);
  }

  private int valueLength(int write) {
    return field(write, VALUE_LENGTH);
  }

  private int field(int write, int field) {
    return (int) INTS.get(page(write), offsetOf(write) + field);
  }

  private static int offsetOf(int write) {
    return write & (PAGE_BYTES_MAX - 1);
  }

  /** Pages grow with the total. A write that is larger than any gets a page to itself. */
  private byte[] pageWithRoomFor(int size) {
    byte[] last = pages[pages.length - 1];
    if (size <= last.length - offset) {
      return last;
    }
    Invariant.check(pages.length < PAGES_MAX, "a sieve has outgrown its addresses");
    byte[] fresh = new byte[Math.max(size, Math.clamp(bytes, PAGE_BYTES_MIN, PAGE_BYTES_MAX))];
    byte[][] more = Arrays.copyOf(pages, pages.length + 1);
    more[pages.length] = fresh;
    pages = more;
    offset = 0;
    bytes += fresh.length;
    return fresh;
  }
}
