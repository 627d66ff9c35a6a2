package dev.holdfast.replication.wire;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Writes the compact binary form that {@link Decoder} reads. */
public final class Encoder {
  private static final byte[] EMPTY = {};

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
    reserve(sizeOf(value));
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      buffer[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[size++] = (byte) rest;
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

  /** Some of an array's bytes, alone. */
  public Encoder raw(byte[] source, int start, int length) {
    reserve(length);
    System.arraycopy(source, start, buffer, size, length);
    size += length;
    return this;
  }

  public Encoder text(String value) {
    int start = size;
    number(value.length()).reserve(value.length());
    for (int i = 0; i < value.length(); i++) {
      char next = value.charAt(i);
      if (next >= 0x80) {
        size = start;
        return bytes(Wtf8.encode(value));
      }
      buffer[size++] = (byte) next;
    }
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

  /** A full buffer needs no copy, since a further write would move to a larger one. */
  public byte[] toBytes() {
    return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
  }

  /** Returns what has been written, and begins anew with no buffer. */
  public byte[] take() {
    byte[] written = toBytes();
    buffer = EMPTY;
    size = 0;
    return written;
  }

  private void reserve(int bytes) {
    if (buffer.length - size < bytes) {
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, size + bytes));
    }
  }
}
