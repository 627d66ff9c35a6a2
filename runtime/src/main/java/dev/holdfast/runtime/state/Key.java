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
  private static final int WORDS_BYTES = 2 * Long.BYTES;

  /** Good enough for a {@code HashMap}, which turns to a tree if keys collide. */
  private static final KeyHash UNSEEDED = new KeyHash(0);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] bytes;

  // The first sixteen bytes, padded with zeros, which are all of most keys. Comparing and hashing
  // use these, since a wide load from an array that was just filled waits for the memory.
  private final long firstWord;
  private final long secondWord;
  private final int length;

  /** Wraps {@code bytes}, which no one may change afterwards. */
  public Key(byte[] bytes) {
    this(bytes, wordOf(bytes, 0), wordOf(bytes, Long.BYTES));
  }

  private Key(byte[] bytes, long firstWord, long secondWord) {
    this.bytes = bytes;
    this.firstWord = firstWord;
    this.secondWord = secondWord;
    length = bytes.length;
  }

  /** Returns the key's own array, which no one may change. */
  public byte[] bytes() {
    return bytes;
  }

  /** Returns the number of bytes. */
  public int length() {
    return length;
  }

  /** Appends one byte. */
  public Key tag(int tag) {
    byte[] longer = Arrays.copyOf(bytes, bytes.length + 1);
    longer[bytes.length] = (byte) tag;
    return extendedTo(longer, (long) tag << (Long.SIZE - Byte.SIZE), 0);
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
  @SuppressWarnings("deprecation") // It drops the high bytes of characters, which ASCII lacks.
  public Key text(String text) {
    if (text.length() <= TEXT_BYTES_MAX && isAscii(text)) {
      byte[] longer = Arrays.copyOf(bytes, length + text.length());
      text.getBytes(0, text.length(), longer, length);
      return new Key(longer);
    }
    byte[] encoded = Wtf8.encode(text);
    if (encoded.length > TEXT_BYTES_MAX) {
      throw new IllegalArgumentException("a key may have at most " + TEXT_BYTES_MAX + " bytes");
    }
    return raw(encoded);
  }

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= 0x80) {
        return false;
      }
    }
    return true;
  }

  /** Appends a number that keeps its order: a byte for its sign and size, and then its digits. */
  public Key number(long value) {
    byte[] longer = Arrays.copyOf(bytes, length + sizeOf(value));
    putNumber(value, longer, length);
    return new Key(
        longer,
        firstWord | numberWord(value, -length),
        secondWord | numberWord(value, Long.BYTES - length));
  }

  /** Appends two numbers. */
  public Key numbers(long first, long second) {
    byte[] longer = Arrays.copyOf(bytes, length + sizeOf(first) + sizeOf(second));
    int at = putNumber(first, longer, length);
    putNumber(second, longer, at);
    return new Key(
        longer,
        firstWord | numberWord(first, -length) | numberWord(second, -at),
        secondWord | numberWord(first, Long.BYTES - length) | numberWord(second, Long.BYTES - at));
  }

  /** Appends a number, and then another key. */
  public Key number(long value, Key rest) {
    byte[] longer = Arrays.copyOf(bytes, length + sizeOf(value) + rest.length);
    int at = putNumber(value, longer, length);
    System.arraycopy(rest.bytes, 0, longer, at, rest.length);
    return new Key(
        longer,
        firstWord | numberWord(value, -length) | rest.word(-at),
        secondWord | numberWord(value, Long.BYTES - length) | rest.word(Long.BYTES - at));
  }

  /** Returns eight bytes of what {@link #putNumber} writes, with zeros on both sides of that. */
  private static long numberWord(long value, int offset) {
    int digits = sizeOf(value) - 1;
    long head = value < 0 ? ZERO - 1 - digits : ZERO + digits;
    return shifted(head, offset + Long.BYTES - 1)
        | shifted(shifted(value, Long.BYTES - digits), offset - 1);
  }

  /** Returns how many bytes {@link #number} appends. */
  public static int sizeOf(long number) {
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
    return then(new Key(more));
  }

  /** Appends another key. */
  public Key then(Key more) {
    byte[] longer = Arrays.copyOf(bytes, length + more.length);
    System.arraycopy(more.bytes, 0, longer, length, more.length);
    return extendedTo(longer, more.firstWord, more.secondWord);
  }

  /** Wraps this key's bytes and more, of which the first sixteen are the two words. */
  private Key extendedTo(byte[] longer, long first, long second) {
    return new Key(
        longer,
        firstWord | wordAt(first, second, -length),
        secondWord | wordAt(first, second, Long.BYTES - length));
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
    int compared = prefix.length;
    if (compared == 0 || compared > Long.BYTES) {
      return compareToPrefix(prefix) == 0;
    }
    long difference = (firstWord ^ prefix.firstWord) >>> (Long.SIZE - Byte.SIZE * compared);
    return difference == 0 && length >= compared;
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
    int compared = prefix.length;
    long word = firstWord & maskOf(compared);
    if (word != prefix.firstWord) {
      return Long.compareUnsigned(word, prefix.firstWord);
    }
    word = secondWord & maskOf(compared - Long.BYTES);
    if (word != prefix.secondWord) {
      return Long.compareUnsigned(word, prefix.secondWord);
    }
    if (compared <= WORDS_BYTES) {
      return length < compared ? -1 : 0;
    }
    return Arrays.compareUnsigned(bytes, 0, Math.min(compared, length), prefix.bytes, 0, compared);
  }

  /** Returns the eight bytes from {@code offset}, padded with zeros, as a number in their order. */
  long headAfter(int offset) {
    return word(offset) + Long.MIN_VALUE;
  }

  long firstWord() {
    return firstWord;
  }

  long secondWord() {
    return secondWord;
  }

  /** Returns the eight bytes from {@code offset}, with zeros on both sides of the key. */
  long word(int offset) {
    return offset <= Long.BYTES || length <= WORDS_BYTES
        ? wordAt(firstWord, secondWord, offset)
        : wordOf(bytes, offset);
  }

  /**
   * Returns a hash that costs one multiplication, and whose high bits are the best. Clients could
   * make their keys collide, so it is only for searches that are short anyway.
   */
  int fingerprint() {
    long mixed = firstWord + Long.rotateLeft(secondWord, 29);
    if (length > WORDS_BYTES) {
      mixed += (long) WORDS.get(bytes, length - Long.BYTES);
    }
    return (int) (((mixed ^ (mixed >>> Integer.SIZE)) * KeyHash.ODD) >>> Integer.SIZE);
  }

  /** Returns eight bytes from two words that have zeros on both sides. */
  private static long wordAt(long first, long second, int offset) {
    return shifted(first, offset) | shifted(second, offset - Long.BYTES);
  }

  /** Moves a word to the left by some bytes, or to the right if they are negative. */
  private static long shifted(long word, int bytes) {
    if (bytes <= -Long.BYTES || bytes >= Long.BYTES) {
      return 0;
    }
    return bytes < 0 ? word >>> (Byte.SIZE * -bytes) : word << (Byte.SIZE * bytes);
  }

  /** Returns the bits of a word's first few bytes. */
  private static long maskOf(int bytes) {
    return bytes >= Long.BYTES ? -1 : ~(-1L >>> (Byte.SIZE * Math.max(0, bytes)));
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
    if (firstWord != other.firstWord) {
      return Long.compareUnsigned(firstWord, other.firstWord);
    }
    if (secondWord != other.secondWord) {
      return Long.compareUnsigned(secondWord, other.secondWord);
    }
    return Math.min(length, other.length) <= WORDS_BYTES
        ? length - other.length
        : Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key
        && ((firstWord ^ key.firstWord) | (secondWord ^ key.secondWord) | (length ^ key.length))
            == 0
        && (length <= WORDS_BYTES || Arrays.equals(bytes, key.bytes));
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
