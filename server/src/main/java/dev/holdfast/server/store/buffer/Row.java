package dev.holdfast.server.store.buffer;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A key with its value or its tombstone. It is reused from one row to the next: the key is in a
 * buffer of its own, and the value stays wherever it lies.
 */
public final class Row {
  /** The length of a tombstone's value. */
  static final int TOMBSTONE = -1;

  private static final int KEY_BYTES_USUAL = 64;
  private static final byte[] NOWHERE = {};

  byte[] key = new byte[KEY_BYTES_USUAL];
  int keyLength;
  byte[] valueArray = NOWHERE;
  int valueStart;
  int valueLength;

  public boolean isTombstone() {
    return valueLength == TOMBSTONE;
  }

  public int keyLength() {
    return keyLength;
  }

  public int valueLength() {
    return Math.max(0, valueLength);
  }

  /** Returns a copy of the key. */
  public byte[] key() {
    return Arrays.copyOf(key, keyLength);
  }

  /** Returns a copy of the value, or null for a tombstone. */
  public byte @Nullable [] value() {
    return isTombstone()
        ? null
        : Arrays.copyOfRange(valueArray, valueStart, valueStart + valueLength);
  }

  public ByteBuffer putKeyInto(ByteBuffer target) {
    return target.put(key, 0, keyLength);
  }

  public ByteBuffer putValueInto(ByteBuffer target) {
    return target.put(valueArray, valueStart, valueLength());
  }

  int compareKeyTo(byte[] other) {
    return Arrays.compareUnsigned(key, 0, keyLength, other, 0, other.length);
  }

  /** Keeps the first {@code kept} bytes of the key, and copies the rest from {@code source}. */
  public void setKey(int kept, byte[] source, int start, int length) {
    keyLength = kept + length;
    if (keyLength > key.length) {
      key = Arrays.copyOf(key, 2 * keyLength);
    }
    System.arraycopy(source, start, key, kept, length);
  }

  public void setValue(byte[] array, int start, int length) {
    valueArray = array;
    valueStart = start;
    valueLength = length;
  }
}
