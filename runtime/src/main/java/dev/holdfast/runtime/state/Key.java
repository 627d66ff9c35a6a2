package dev.holdfast.runtime.state;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.Wtf8;
import dev.holdfast.runtime.port.ObjectAddress;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/** A key in a shard's store, or the prefix of many. Immutable, and ordered as the store is. */
public final class Key implements Comparable<Key> {
  private static final int TEXT_BYTES_MAX = 1024;
  private static final int ZERO = 0x80;

  /** Good enough for a {@code HashMap}, which turns to a tree if keys collide. */
  private static final KeyHash UNSEEDED = new KeyHash(0);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] bytes;

  /** The first eight bytes, padded with zeros, which decide most comparisons. */
  private final long firstWord;

  /** Wraps {@code bytes}, which no one may change afterwards. */
  public Key(byte[] bytes) {
    this.bytes = bytes;
    firstWord = wordOf(bytes, 0);
  }

  /** Returns the key's own array, which no one may change. */
  public byte[] bytes() {
    return bytes;
  }

  /** Returns the number of bytes. */
  public int length() {
    return bytes.length;
  }

  /** Appends one byte. */
  public Key tag(int tag) {
    byte[] longer = Arrays.copyOf(bytes, bytes.length + 1);
    longer[bytes.length] = (byte) tag;
    return new Key(longer);
  }

  /** Appends a name with its length, so that more can follow. */
  public Key name(String name) {
    return new Key(new Encoder(bytes.length + 1 + name.length()).raw(bytes).text(name).toBytes());
  }

  /** Appends an object's address, so that more can follow. */
  public Key address(ObjectAddress address) {
    var out = new Encoder(bytes.length + 2 + address.type().length() + address.id().length());
    address.write(out.raw(bytes));
    return new Key(out.toBytes());
  }

  /** Appends text that keeps its order, and ends the key. */
  public Key text(String text) {
    byte[] encoded = Wtf8.encode(text);
    if (encoded.length > TEXT_BYTES_MAX) {
      throw new IllegalArgumentException("a key may have at most " + TEXT_BYTES_MAX + " bytes");
    }
    return raw(encoded);
  }

  /** Appends a number that keeps its order: a byte for its sign and size, and then its digits. */
  public Key number(long value) {
    byte[] longer = Arrays.copyOf(bytes, bytes.length + sizeOf(value));
    putNumber(value, longer, bytes.length);
    return new Key(longer);
  }

  /** Appends two numbers. */
  public Key numbers(long first, long second) {
    byte[] longer = Arrays.copyOf(bytes, bytes.length + sizeOf(first) + sizeOf(second));
    putNumber(second, longer, putNumber(first, longer, bytes.length));
    return new Key(longer);
  }

  /** Appends a number, and then another key. */
  public Key number(long value, Key rest) {
    byte[] longer = Arrays.copyOf(bytes, bytes.length + sizeOf(value) + rest.length());
    System.arraycopy(rest.bytes, 0, longer, putNumber(value, longer, bytes.length), rest.length());
    return new Key(longer);
  }

  private static int sizeOf(long number) {
    return 1 + (Long.SIZE + 7 - Long.numberOfLeadingZeros(number < 0 ? ~number : number)) / 8;
  }

  /** Returns where the number ends. */
  private static int putNumber(long value, byte[] into, int at) {
    int digits = sizeOf(value) - 1;
    into[at] = (byte) (value < 0 ? ZERO - 1 - digits : ZERO + digits);
    for (int i = 0; i < digits; i++) {
      into[at + digits - i] = (byte) (value >> (8 * i));
    }
    return at + 1 + digits;
  }

  /** Appends bytes as they are. */
  public Key raw(byte[] more) {
    byte[] longer = Arrays.copyOf(bytes, bytes.length + more.length);
    System.arraycopy(more, 0, longer, bytes.length, more.length);
    return new Key(longer);
  }

  /** Returns a decoder of what follows {@code prefix} in this key. */
  public Decoder after(Key prefix) {
    return new Decoder(bytesAfter(prefix));
  }

  /** Returns what follows {@code prefix} in this key. */
  public byte[] bytesAfter(Key prefix) {
    return Arrays.copyOfRange(bytes, prefix.length(), bytes.length);
  }

  /** Returns whether this key is {@code prefix}, or lies under it. */
  public boolean startsWith(Key prefix) {
    return compareToPrefix(prefix) == 0;
  }

  /** Returns the first byte, which is the kind of row. */
  int kind() {
    return (int) (firstWord >>> (Long.SIZE - Byte.SIZE));
  }

  Key first(int length) {
    return new Key(Arrays.copyOf(bytes, length));
  }

  /** As {@link #compareTo}, but all the keys under {@code prefix} are equal to it. */
  int compareToPrefix(Key prefix) {
    int length = prefix.bytes.length;
    long word = length < Long.BYTES ? firstWord & ~(-1L >>> (Byte.SIZE * length)) : firstWord;
    if (word != prefix.firstWord) {
      return Long.compareUnsigned(word, prefix.firstWord);
    }
    if (length <= Long.BYTES) {
      return bytes.length < length ? -1 : 0;
    }
    return Arrays.compareUnsigned(
        bytes, 0, Math.min(length, bytes.length), prefix.bytes, 0, length);
  }

  /** Returns the eight bytes from {@code offset}, padded with zeros, as a number in their order. */
  long headAfter(int offset) {
    long word =
        bytes.length < Long.BYTES ? firstWord << (Byte.SIZE * offset) : wordOf(bytes, offset);
    return word + Long.MIN_VALUE;
  }

  private static long wordOf(byte[] bytes, int offset) {
    if (bytes.length >= Long.BYTES && offset < bytes.length) {
      int start = Math.min(offset, bytes.length - Long.BYTES);
      return (long) WORDS.get(bytes, start) << (Byte.SIZE * (offset - start));
    }
    long word = 0;
    for (int i = bytes.length - 1; i >= offset; i--) {
      word = word >>> Byte.SIZE | (long) bytes[i] << (Long.SIZE - Byte.SIZE);
    }
    return word;
  }

  /** Reads what {@link #number} appended. */
  public static long readNumber(Decoder in) {
    int head = in.tag();
    long value = head < ZERO ? -1 : 0;
    for (int left = head < ZERO ? ZERO - 1 - head : head - ZERO; left > 0; left--) {
      value = value << 8 | in.tag();
    }
    return value;
  }

  /** Reads what {@link #text} appended. */
  public static String readText(Decoder in) {
    byte[] encoded = in.raw(in.remaining());
    return Wtf8.decode(encoded, 0, encoded.length);
  }

  /** Returns the least key above this one. */
  public Key successor() {
    return tag(0);
  }

  /** Returns the least key above all that start with this one. */
  public Key end() {
    int last = bytes.length - 1;
    while (bytes[last] == (byte) 0xFF) {
      last--;
    }
    byte[] end = Arrays.copyOf(bytes, last + 1);
    end[last]++;
    return new Key(end);
  }

  /** Returns whether this key comes before {@code other}. */
  public boolean isBelow(Key other) {
    return compareTo(other) < 0;
  }

  /** Returns whether this key is in the range from {@code from} up to but not {@code to}. */
  public boolean isIn(Key from, Key to) {
    return !isBelow(from) && isBelow(to);
  }

  /** Returns the lower of this key and {@code other}. */
  public Key min(Key other) {
    return isBelow(other) ? this : other;
  }

  Key max(Key other) {
    return isBelow(other) ? other : this;
  }

  @Override
  public int compareTo(Key other) {
    return firstWord != other.firstWord
        ? Long.compareUnsigned(firstWord, other.firstWord)
        : Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return (int) UNSEEDED.of(this);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }
}
