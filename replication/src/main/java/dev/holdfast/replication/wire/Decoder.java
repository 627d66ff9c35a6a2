package dev.holdfast.replication.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Reads what {@link Encoder} wrote. On any other input it throws {@link MalformedException}, and it
 * never allocates on the word of a length that the input is too short to back.
 */
public final class Decoder {
  private final byte[] buffer;
  private int offset;

  public Decoder(byte[] buffer) {
    this.buffer = buffer;
  }

  public int tag() {
    if (!hasMore()) {
      throw new MalformedException("input ends early");
    }
    return buffer[offset++] & 0xFF;
  }

  public boolean flag() {
    return tag() != 0;
  }

  /** One of {@code values}, written as a tag of its ordinal. */
  public <E extends Enum<E>> E choice(E[] values) {
    int ordinal = tag();
    if (ordinal >= values.length) {
      throw new MalformedException("unknown choice " + ordinal);
    }
    return values[ordinal];
  }

  public long number() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = tag();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("varint is too long");
  }

  /** A number from 0 to {@link Integer#MAX_VALUE}. */
  public int count() {
    long value = number();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedException("count out of range: " + value);
    }
    return (int) value;
  }

  /** The count of some items that follow, each of which takes at least a byte. */
  public int length() {
    int length = count();
    if (length > remaining()) {
      throw new MalformedException("list is longer than its input");
    }
    return length;
  }

  public byte[] bytes() {
    return raw(count());
  }

  public byte[] raw(int length) {
    int start = skip(length);
    var copy = new byte[length];
    System.arraycopy(buffer, start, copy, 0, length);
    return copy;
  }

  /** Passes over some bytes, and returns where in the input they start. */
  public int skip(int length) {
    if (length > remaining()) {
      throw new MalformedException("input ends early");
    }
    offset += length;
    return offset - length;
  }

  public String text() {
    int length = count();
    return Wtf8.decode(buffer, skip(length), length);
  }

  /** Returns {@code likely} itself, and makes nothing, if that is the text and is ASCII. */
  public String text(String likely) {
    int start = offset;
    boolean same = length() == likely.length();
    for (int i = 0; same && i < likely.length(); i++) {
      same = buffer[offset++] == likely.charAt(i);
    }
    if (same) {
      return likely;
    }
    offset = start;
    return text();
  }

  public <T> List<T> list(Function<Decoder, T> reader) {
    int size = length();
    var values = new ArrayList<T>(size);
    for (int i = 0; i < size; i++) {
      values.add(reader.apply(this));
    }
    return values;
  }

  public int remaining() {
    return buffer.length - offset;
  }

  public boolean hasMore() {
    return remaining() > 0;
  }

  public void expectEnd() {
    if (hasMore()) {
      throw new MalformedException(remaining() + " bytes left over");
    }
  }
}
