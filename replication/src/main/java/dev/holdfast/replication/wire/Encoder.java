package dev.holdfast.replication.wire;

import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/** Writes the compact binary form that {@link Decoder} reads. */
public final class Encoder {
  private static final int NUMBER_BYTES_MAX = 10;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, n -> 10 * n).limit(19).toArray();

  private byte[] buffer;
  private int size;
  private int limit = Integer.MAX_VALUE;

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
    if (buffer.length - size < NUMBER_BYTES_MAX) {
      reserve(sizeOf(value));
    }
    size = putNumber(size, value);
    return this;
  }

  /** Replaces the one byte at {@code offset} with a {@link #number}, and moves what follows it. */
  public void setNumber(int offset, long value) {
    int more = sizeOf(value) - 1;
    if (more > 0) {
      reserve(more);
      System.arraycopy(buffer, offset, buffer, offset + more, size - offset);
      size += more;
    }
    putNumber(offset, value);
  }

  private int putNumber(int offset, long value) {
    int at = offset;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      buffer[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[at] = (byte) rest;
    return at + 1;
  }

  /** A length, and then the bytes. */
  public Encoder bytes(byte[] value) {
    return number(value.length).raw(value);
  }

  /** The bytes alone. */
  public Encoder raw(byte[] value) {
    return raw(value, 0, value.length);
  }

  /** Some of the bytes alone. */
  public Encoder raw(byte[] value, int offset, int length) {
    reserve(length);
    System.arraycopy(value, offset, buffer, size, length);
    size += length;
    return this;
  }

  public Encoder text(String value) {
    for (int i = 0; i < value.length(); i++) {
      if (value.charAt(i) >= 0x80) {
        return bytes(Wtf8.encode(value));
      }
    }
    return number(value.length()).ascii(value);
  }

  /** The characters alone, of a text that is known to be ASCII. */
  @SuppressWarnings("deprecation") // It drops each character's high byte, and those are zero.
  public Encoder ascii(String value) {
    reserve(value.length());
    value.getBytes(0, value.length(), buffer, size);
    size += value.length();
    return this;
  }

  /** A number in ASCII digits, as {@link Long#toString} writes it. */
  public Encoder decimal(long value) {
    if (value < 0) {
      return ascii(Long.toString(value));
    }
    // The logarithm of 2 to base 10 is about 1233 / 4096, so this is right or one too few.
    int digits = (Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233 / 4096;
    digits += value == 0 || value >= POWERS_OF_TEN[digits] ? 1 : 0;
    reserve(digits);
    long rest = value;
    int at = size + digits;
    for (; rest >= 10; rest /= 100) {
      int pair = (int) (rest % 100);
      buffer[--at] = (byte) ('0' + pair % 10);
      buffer[--at] = (byte) ('0' + pair / 10);
    }
    if (at > size) {
      buffer[--at] = (byte) ('0' + rest);
    }
    size += digits;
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

  public int capacity() {
    return buffer.length;
  }

  /** A full buffer needs no copy, since a further write would move to a larger one. */
  public byte[] toBytes() {
    return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
  }

  /** Forgets all but the first bytes. It must not follow {@link #toBytes} of a full buffer. */
  public Encoder truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
    return this;
  }

  /** Has a write throw {@link IllegalStateException} if it must grow the buffer past this size. */
  public Encoder limitTo(int bytes) {
    limit = bytes;
    return this;
  }

  private void reserve(int bytes) {
    if (buffer.length - size < bytes) {
      if (bytes > limit - size) {
        throw new IllegalStateException("at most " + limit + " bytes may be written");
      }
      // The slack keeps a byte that follows a large value from doubling the buffer.
      buffer =
          Arrays.copyOf(
              buffer, Math.min(limit, Math.max(buffer.length * 2, size + bytes + bytes / 64)));
    }
  }
}
