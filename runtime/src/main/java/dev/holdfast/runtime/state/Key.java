package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.Wtf8;
import dev.holdfast.runtime.port.ObjectAddress;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A key in a shard's store, or the prefix of many. Immutable, and ordered as the store is. */
public final class Key implements Comparable<Key> {
  private static final int TEXT_BYTES_MAX = 1024;
  private static final int ZERO = 0x80;
  private static final int WORDS_BYTES = 2 * Long.BYTES;

  /** Good enough for a {@code HashMap}, which turns to a tree if keys collide. */
  private static final KeyHash UNSEEDED = new KeyHash(0);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Null only if the words hold all of it. Most of a map's keys then take one object. */
  private final byte @Nullable [] bytes;

  // The first sixteen bytes, padded with zeros, which are all of most keys. Comparing and hashing
  // use these, since a wide load from an array that was just filled waits for the memory.
  private final long firstWord;
  private final long secondWord;
  private final int length;

  /** Wraps {@code bytes}, which no one may change afterwards. */
  public Key(byte[] bytes) {
    this(bytes, wordOf(bytes, 0), wordOf(bytes, Long.BYTES), bytes.length);
  }

  private Key(byte @Nullable [] bytes, long firstWord, long secondWord, int length) {
    this.bytes = bytes;
    this.firstWord = firstWord;
    this.secondWord = secondWord;
    this.length = length;
  }

  /** Returns the key's bytes, which no one may change. A short key may have to make the array. */
  public byte[] bytes() {
    return bytes != null ? bytes : withRoomFor(0);
  }

  /** Returns a new array that begins with this key. */
  private byte[] withRoomFor(int more) {
    var longer = new byte[length + more];
    copyTo(0, longer, 0);
    return longer;
  }

  /** Copies what follows the first bytes. It may clear up to sixteen bytes beyond the copy. */
  void copyTo(int skipped, byte[] into, int at) {
    int count = length - skipped;
    if (length > WORDS_BYTES) {
      System.arraycopy(bytes(), skipped, into, at, count);
    } else if (into.length - at >= Long.BYTES) {
      int last = Math.min(Long.BYTES, into.length - at - Long.BYTES);
      WORDS.set(into, at, word(skipped));
      WORDS.set(into, at + last, word(skipped + last));
    } else {
      for (int i = 0; i < count; i++) {
        into[at + i] = (byte) (word(skipped + i) >>> (Long.SIZE - Byte.SIZE));
      }
    }
  }

  /** Returns whether what follows the first bytes is just what an array has in a range. */
  boolean isAt(int skipped, byte[] source, int at, int count) {
    if (count != length - skipped) {
      return false;
    } else if (length > WORDS_BYTES) {
      return Arrays.equals(bytes(), skipped, length, source, at, at + count);
    }
    return (wordOf(source, at) & maskOf(count)) == word(skipped)
        && (wordOf(source, at + Long.BYTES) & maskOf(count - Long.BYTES))
            == word(skipped + Long.BYTES);
  }

  /** Returns how many bytes {@link #addTo} adds. */
  int sizeOfChange(byte @Nullable [] value) {
    return value == null ? Changes.sizeOfDelete(length) : Changes.sizeOfPut(length, value.length);
  }

  /** Adds a change that sets this key, or deletes it if {@code value} is null. */
  public void addTo(Changes changes, byte @Nullable [] value) {
    if (value == null) {
      changes.delete(bytes());
    } else if (length > WORDS_BYTES) {
      changes.put(bytes(), value);
    } else {
      changes.put(firstWord, secondWord, length, value);
    }
  }

  /** Writes the bytes alone, and returns {@code out}. */
  public Encoder writeTo(Encoder out) {
    return length > WORDS_BYTES ? out.raw(bytes()) : out.words(firstWord, secondWord, length);
  }

  /** Returns the number of bytes. */
  public int length() {
    return length;
  }

  /** Appends one byte. */
  public Key tag(int tag) {
    byte[] longer = withRoomFor(1);
    longer[length] = (byte) tag;
    return extendedTo(longer, (long) tag << (Long.SIZE - Byte.SIZE), 0, 1);
  }

  /** Appends a name with its length, so that more can follow. */
  public Key name(String name) {
    return new Key(new Encoder(length + 1 + name.length()).raw(bytes()).text(name).toBytes());
  }

  /** Appends an object's address, so that more can follow. */
  public Key address(ObjectAddress address) {
    var out = new Encoder(length + 2 + address.type().length() + address.id().length());
    address.write(out.raw(bytes()));
    return new Key(out.toBytes());
  }

  /** Appends text that keeps its order, and ends the key. */
  @SuppressWarnings("deprecation") // It drops the high bytes of characters, which ASCII lacks.
  public Key text(String text) {
    if (text.length() <= TEXT_BYTES_MAX && isAscii(text)) {
      byte[] longer = withRoomFor(text.length());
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
    int size = sizeOf(value);
    byte[] longer = null;
    if (length + size > WORDS_BYTES) {
      longer = withRoomFor(size);
      putNumber(value, longer, length);
    }
    long head = value < 0 ? ZERO - size : ZERO + size - 1;
    long digits = size == 1 ? 0 : value << (Long.SIZE - Byte.SIZE * (size - 1));
    return extendedTo(
        longer,
        head << (Long.SIZE - Byte.SIZE) | digits >>> Byte.SIZE,
        digits << (Long.SIZE - Byte.SIZE),
        size);
  }

  /** Appends two numbers. */
  public Key numbers(long first, long second) {
    return number(first).number(second);
  }

  /** Appends a number, and then another key. */
  public Key number(long value, Key rest) {
    return number(value).then(rest);
  }

  /** Returns how many bytes {@link #number} appends. */
  public static int sizeOf(long number) {
    return 1 + (Long.SIZE + 7 - Long.numberOfLeadingZeros(number < 0 ? ~number : number)) / 8;
  }

  private static void putNumber(long value, byte[] into, int at) {
    int digits = sizeOf(value) - 1;
    into[at] = (byte) (value < 0 ? ZERO - 1 - digits : ZERO + digits);
    for (int i = 0; i < digits; i++) {
      into[at + digits - i] = (byte) (value >> (8 * i));
    }
  }

  /** Appends bytes as they are. */
  public Key raw(byte[] more) {
    return then(new Key(more));
  }

  /** Appends another key. */
  public Key then(Key more) {
    byte[] longer = null;
    if (length + more.length > WORDS_BYTES) {
      longer = withRoomFor(more.length);
      more.copyTo(0, longer, length);
    }
    return extendedTo(longer, more.firstWord, more.secondWord, more.length);
  }

  /** Returns this key with more bytes, of which the first sixteen are the two words. */
  private Key extendedTo(byte @Nullable [] longer, long first, long second, int more) {
    return new Key(
        longer,
        firstWord | shifted(first, -length),
        secondWord | wordAt(first, second, Long.BYTES - length),
        length + more);
  }

  /** Returns a decoder of what follows {@code prefix} in this key. */
  public Decoder after(Key prefix) {
    return new Decoder(bytesAfter(prefix));
  }

  /** Returns what follows {@code prefix} in this key. */
  public byte[] bytesAfter(Key prefix) {
    var rest = new byte[length - prefix.length];
    copyTo(prefix.length, rest, 0);
    return rest;
  }

  /** Returns whether this key is {@code prefix}, or lies under it. */
  public boolean startsWith(Key prefix) {
    int compared = prefix.length;
    if (compared == 0 || compared > Long.BYTES) {
      return compared == 0 || (firstWord == prefix.firstWord && compareToPrefix(prefix) == 0);
    }
    long difference = (firstWord ^ prefix.firstWord) >>> (Long.SIZE - Byte.SIZE * compared);
    return difference == 0 && length >= compared;
  }

  /** Returns the first byte, which is the kind of row. */
  int kind() {
    return (int) (firstWord >>> (Long.SIZE - Byte.SIZE));
  }

  Key first(int length) {
    return new Key(Arrays.copyOf(bytes(), length));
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
    return Arrays.compareUnsigned(
        bytes(), 0, Math.min(compared, length), prefix.bytes(), 0, compared);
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
        : wordOf(bytes(), offset);
  }

  /**
   * Returns a hash that costs one multiplication, and whose high bits are the best. Clients could
   * make their keys collide, so it is only for searches that are short anyway.
   */
  int fingerprint() {
    long mixed = firstWord + Long.rotateLeft(secondWord, 29);
    if (length > WORDS_BYTES) {
      mixed += (long) WORDS.get(bytes(), length - Long.BYTES);
    }
    return (int) (((mixed ^ (mixed >>> Integer.SIZE)) * KeyHash.ODD) >>> Integer.SIZE);
  }

  /** Returns one of 64 bits, so that a word can say which keys a short list surely lacks. */
  long bit() {
    return 1L << (fingerprint() >>> (Integer.SIZE - 6));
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
    byte[] own = bytes();
    int last = length - 1;
    while (own[last] == (byte) 0xFF) {
      last--;
    }
    byte[] end = Arrays.copyOf(own, last + 1);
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
        : Arrays.compareUnsigned(bytes(), other.bytes());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key
        && ((firstWord ^ key.firstWord) | (secondWord ^ key.secondWord) | (length ^ key.length))
            == 0
        && (length <= WORDS_BYTES || Arrays.equals(bytes(), key.bytes()));
  }

  @Override
  public int hashCode() {
    return (int) UNSEEDED.of(this);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes());
  }
}
