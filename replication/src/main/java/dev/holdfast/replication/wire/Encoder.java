package dev.holdfast.replication.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/** Writes the compact binary form that {@link Decoder} reads. */
public final class Encoder {
  private static final byte[] EMPTY = {};
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, it -> 10 * it).limit(19).toArray();

  // The decimal logarithm of two, as a fraction.
  private static final int LOG_OF_TWO = 1233;
  private static final int LOG_BITS = 12;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] buffer;
  private int size;

  public Encoder() {
    this(64);
  }

  public Encoder(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  /** Returns how many bytes {@link #number} takes for {@code value}. */
  public static int sizeOf(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  /**
   * Returns how many bytes {@link #bytes} takes for so many, or {@link #text} for as much ASCII.
   */
  public static int sizeOfBytes(int length) {
    return sizeOf(length) + length;
  }

  /** One byte. */
  public Encoder tag(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public Encoder flag(boolean value) {
    return tag(value ? 1 : 0);
  }

  /** The constant's ordinal, so constants that are written may be added to but not reordered. */
  @SuppressWarnings("EnumOrdinal")
  public Encoder choice(Enum<?> value) {
    return tag(value.ordinal());
  }

  /** An unsigned LEB128 varint: one byte below 128, ten for a negative number. */
  public Encoder number(long value) {
    return (value & ~0x7FL) == 0 ? tag((int) value) : longNumber(value);
  }

  /** A number's decimal digits, in ASCII. It must not be negative. */
  public Encoder digits(long value) {
    int fewest = ((Long.SIZE - Long.numberOfLeadingZeros(value | 1)) * LOG_OF_TWO) >>> LOG_BITS;
    int count = fewest + ((value | 1) >= POWERS_OF_TEN[fewest] ? 1 : 0);
    reserve(count);
    byte[] into = buffer;
    int at = size + count;
    size = at;
    long rest = value;
    do {
      long higher = rest / 10;
      into[--at] = (byte) ('0' + rest - 10 * higher);
      rest = higher;
    } while (rest != 0);
    return this;
  }

  /** Replaces the one byte at {@code offset} with a {@link #number}, and moves what follows it. */
  public void setNumber(int offset, long value) {
    int more = sizeOf(value) - 1;
    int end = size + more;
    if (more > 0) {
      reserve(more);
      System.arraycopy(buffer, offset, buffer, offset + more, size - offset);
    }
    size = offset;
    number(value);
    size = end;
  }

  /** A length, and then the bytes. */
  public Encoder bytes(byte[] value) {
    return number(value.length).raw(value);
  }

  /** The bytes alone. */
  public Encoder raw(byte[] value) {
    return raw(value, 0, value.length);
  }

  /** The first bytes of two words, alone. Each word's highest byte comes first. */
  public Encoder words(long first, long second, int length) {
    if (buffer.length - size >= 2 * Long.BYTES) {
      WORDS.set(buffer, size, first);
      WORDS.set(buffer, size + Long.BYTES, second);
      size += length;
    } else {
      for (int i = 0; i < length; i++) {
        tag((int) Long.rotateLeft(i < Long.BYTES ? first : second, Byte.SIZE * (i + 1)));
      }
    }
    return this;
  }

  /** The characters alone, which must be ASCII. */
  @SuppressWarnings("deprecation") // It drops their high bytes, and so needs no array of its own.
  public Encoder ascii(String text) {
    reserve(text.length());
    text.getBytes(0, text.length(), buffer, size);
    size += text.length();
    return this;
  }

  /**
   * The characters in double quotes, if all are printable ASCII and none is such a quote or a
   * backslash. Otherwise it writes nothing, and returns false.
   */
  public boolean tryQuoted(String text) {
    int length = text.length();
    reserve(length + 2);
    byte[] into = buffer;
    int at = size;
    into[at++] = '"';
    for (int i = 0; i < length; i++) {
      char next = text.charAt(i);
      if (next < ' ' || next > '~' || next == '"' || next == '\\') {
        return false;
      }
      into[at + i] = (byte) next;
    }
    into[at + length] = '"';
    size = at + length + 1;
    return true;
  }

  /** What another has been given so far, alone. */
  public Encoder raw(Encoder other) {
    return raw(other.buffer, 0, other.size);
  }

  /** Some of an array's bytes, alone. */
  public Encoder raw(byte[] source, int start, int length) {
    reserve(length);
    System.arraycopy(source, start, buffer, size, length);
    size += length;
    return this;
  }

  public Encoder text(String value) {
    int start = size;
    int length = value.length();
    number(length).reserve(length);
    byte[] into = buffer;
    int at = size;
    int union = 0;
    for (int i = 0; i < length; i++) {
      char next = value.charAt(i);
      union |= next;
      into[at + i] = (byte) next;
    }
    if (union >= 0x80) {
      size = start;
      return bytes(Wtf8.encode(value));
    }
    size = at + length;
    return this;
  }

  public <T> Encoder list(Collection<T> values, BiConsumer<T, Encoder> writer) {
    number(values.size());
    for (T value : values) {
      writer.accept(value, this);
    }
    return this;
  }

  public int size() {
    return size;
  }

  /** Returns the array that begins with what has been written. A further write may replace it. */
  public byte[] buffer() {
    return buffer;
  }

  /** Begins anew in the same buffer, which spoils any result of {@link #toBytes}. */
  public void clear() {
    size = 0;
  }

  /** A full buffer needs no copy, since a further write would move to a larger one. */
  public byte[] toBytes() {
    return size == buffer.length ? buffer : bytesFrom(0);
  }

  /** Returns a copy of what has been written from {@code start} on. */
  public byte[] bytesFrom(int start) {
    var copy = new byte[size - start];
    System.arraycopy(buffer, start, copy, 0, copy.length);
    return copy;
  }

  /** Returns what has been written, and begins anew with no buffer. */
  public byte[] take() {
    byte[] written = toBytes();
    buffer = EMPTY;
    size = 0;
    return written;
  }

  private Encoder longNumber(long value) {
    reserve(sizeOf(value));
    byte[] into = buffer;
    int at = size;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      into[at++] = (byte) (rest | 0x80);
    }
    into[at] = (byte) rest;
    size = at + 1;
    return this;
  }

  private void reserve(int bytes) {
    if (buffer.length - size < bytes) {
      grow(bytes);
    }
  }

  /** It is apart so that the compiler does not copy it into each of a writer's many steps. */
  private void grow(int bytes) {
    var larger = new byte[Math.max(buffer.length * 2, size + bytes)];
    System.arraycopy(buffer, 0, larger, 0, buffer.length);
    buffer = larger;
  }
}
