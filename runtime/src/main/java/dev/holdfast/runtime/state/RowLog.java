package dev.holdfast.runtime.state;

import dev.holdfast.replication.Invariant;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The records of {@link HashedRows}, in the order in which they were written. A record is a hash, a
 * stamp, three lengths, a mark, its key without the table's prefix, and its value. Records lie in
 * chunks, which are added at one end and dropped at the other, so growing copies none.
 *
 * <p>A record is known by its <em>address</em>: its chunk's number, which wraps around, above its
 * offset. A record that is too long for a chunk has one to itself.
 */
final class RowLog {
  static final int CHUNK_BYTES = 16 << 10;

  /** Is no record's address, since the first bytes of a chunk are its header. */
  static final int NONE = 0;

  /** A chunk begins with the offset at which its records end. */
  private static final int FIRST_RECORD_AT = Integer.BYTES;

  private static final int STAMP_AT = Long.BYTES;
  private static final int LENGTH_AT = STAMP_AT + Long.BYTES;
  private static final int VALUE_LENGTH_AT = LENGTH_AT + Integer.BYTES;
  private static final int KEY_LENGTH_AT = VALUE_LENGTH_AT + Integer.BYTES;
  private static final int MARK_AT = KEY_LENGTH_AT + Character.BYTES;
  private static final int KEY_AT = MARK_AT + 1;
  private static final int NO_VALUE = -1;

  private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(CHUNK_BYTES);
  private static final int CHUNKS_MAX = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final byte[] NO_CHUNK = {};
  private static final VarHandle LONGS = viewOf(long[].class);
  private static final VarHandle INTS = viewOf(int[].class);
  private static final VarHandle CHARS = viewOf(char[].class);

  private final Key prefix;

  /** A ring, by the chunks' numbers. */
  private byte[][] chunks = {NO_CHUNK};

  private int firstChunk;
  private int chunkCount;
  private long weightBytes;

  // The last chunk. Its header is written only when it is closed.
  private byte[] open = NO_CHUNK;
  private int openEnd;

  RowLog(Key prefix) {
    this.prefix = prefix;
  }

  long weightBytes() {
    return weightBytes;
  }

  int chunkCount() {
    return chunkCount;
  }

  int firstChunkBytes() {
    return chunks[firstChunk & (chunks.length - 1)].length;
  }

  int sizeOf(Key key, byte @Nullable [] value) {
    return KEY_AT + key.length() - prefix.length() + (value == null ? 0 : value.length);
  }

  /** Returns the new record's address. */
  int append(Key key, long hash, byte @Nullable [] value, long stamp) {
    int bytes = sizeOf(key, value);
    int address = reserve(bytes);
    int keyLength = key.length() - prefix.length();
    LONGS.set(open, openEnd, hash);
    INTS.set(open, openEnd + LENGTH_AT, bytes);
    CHARS.set(open, openEnd + KEY_LENGTH_AT, (char) keyLength);
    key.copyTo(prefix.length(), open, openEnd + KEY_AT);
    setValue(open, openEnd, keyLength, value, stamp);
    openEnd += bytes;
    return address;
  }

  /** The record must be long enough. */
  void overwrite(int record, byte @Nullable [] value, long stamp) {
    setValue(chunkOf(record), offsetOf(record), keyLength(record), value, stamp);
  }

  /** Appends an unmarked copy of a record, and returns its address. */
  int appendCopy(int record) {
    int bytes = usedLength(record);
    int address = reserve(bytes);
    System.arraycopy(chunkOf(record), offsetOf(record), open, openEnd, bytes);
    INTS.set(open, openEnd + LENGTH_AT, bytes);
    open[openEnd + MARK_AT] = 0;
    openEnd += bytes;
    return address;
  }

  /** Returns the oldest record, or {@link #NONE}. */
  int first() {
    return chunkCount == 0 ? NONE : firstFrom(firstChunk);
  }

  /** Returns the record that was written next, or {@link #NONE}. */
  int next(int record) {
    int length = length(record);
    int chunk = record >>> OFFSET_BITS;
    if (offsetOf(record) + length < endOf(chunk)) {
      return record + length;
    }
    return isLast(chunk) ? NONE : firstFrom(chunk + 1);
  }

  /** Returns whether there is such a record, and it lies in the oldest chunk. */
  boolean isInFirstChunk(int record) {
    return record != NONE && record >>> OFFSET_BITS == firstChunk;
  }

  /** Has later records go elsewhere than into the oldest chunk. */
  void closeFirstChunk() {
    if (chunkCount == 1) {
      close();
    }
  }

  /** The chunk must be {@linkplain #closeFirstChunk closed}. */
  void dropFirstChunk() {
    int index = firstChunk & (chunks.length - 1);
    weightBytes -= chunks[index].length;
    chunks[index] = NO_CHUNK;
    firstChunk = (firstChunk + 1) % CHUNKS_MAX;
    chunkCount--;
  }

  long hash(int record) {
    return (long) LONGS.get(chunkOf(record), offsetOf(record));
  }

  long stamp(int record) {
    return (long) LONGS.get(chunkOf(record), offsetOf(record) + STAMP_AT);
  }

  /** Returns the room that a record takes, which a shorter value does not fill. */
  int length(int record) {
    return (int) INTS.get(chunkOf(record), offsetOf(record) + LENGTH_AT);
  }

  /** Returns how much of that room is in use. */
  int usedLength(int record) {
    return KEY_AT + keyLength(record) + Math.max(0, valueLength(record));
  }

  /** Loads the two cache lines that most records lie in. The result means nothing. */
  int touch(int record) {
    byte[] chunk = chunkOf(record);
    return chunk[offsetOf(record)] + chunk[Math.min(chunk.length - 1, offsetOf(record) + 64)];
  }

  Key key(int record) {
    int length = keyLength(record);
    byte[] whole = Arrays.copyOf(prefix.bytes(), prefix.length() + length);
    System.arraycopy(chunkOf(record), offsetOf(record) + KEY_AT, whole, prefix.length(), length);
    return new Key(whole);
  }

  boolean hasKey(int record, Key key) {
    return key.isAt(prefix.length(), chunkOf(record), offsetOf(record) + KEY_AT, keyLength(record));
  }

  boolean hasValue(int record) {
    return valueLength(record) != NO_VALUE;
  }

  byte @Nullable [] value(int record) {
    int length = valueLength(record);
    int from = offsetOf(record) + KEY_AT + keyLength(record);
    return length == NO_VALUE ? null : Arrays.copyOfRange(chunkOf(record), from, from + length);
  }

  void markRead(int record) {
    chunkOf(record)[offsetOf(record) + MARK_AT] = 1;
  }

  boolean wasRead(int record) {
    return chunkOf(record)[offsetOf(record) + MARK_AT] != 0;
  }

  private static void setValue(
      byte[] chunk, int offset, int keyLength, byte @Nullable [] value, long stamp) {
    LONGS.set(chunk, offset + STAMP_AT, stamp);
    INTS.set(chunk, offset + VALUE_LENGTH_AT, value == null ? NO_VALUE : value.length);
    if (value != null) {
      System.arraycopy(value, 0, chunk, offset + KEY_AT + keyLength, value.length);
    }
  }

  /** Returns the address that the next record will have. */
  private int reserve(int bytes) {
    if (bytes > open.length - openEnd || openEnd >= CHUNK_BYTES) {
      addChunk(Math.max(CHUNK_BYTES, FIRST_RECORD_AT + bytes));
    }
    return (firstChunk + chunkCount - 1) << OFFSET_BITS | openEnd;
  }

  private void addChunk(int bytes) {
    Invariant.check(chunkCount < CHUNKS_MAX - 1, "a table has more rows in memory than addresses");
    close();
    if (chunkCount == chunks.length) {
      // Every chunk is now at both of the places that its number may mean.
      byte[][] larger = Arrays.copyOf(chunks, 2 * chunkCount);
      System.arraycopy(chunks, 0, larger, chunkCount, chunkCount);
      for (int unused = chunkCount; unused < larger.length; unused++) {
        larger[(firstChunk + unused) & (larger.length - 1)] = NO_CHUNK;
      }
      chunks = larger;
    }
    open = new byte[bytes];
    openEnd = FIRST_RECORD_AT;
    chunks[(firstChunk + chunkCount++) & (chunks.length - 1)] = open;
    weightBytes += bytes;
  }

  private void close() {
    if (open != NO_CHUNK) {
      INTS.set(open, 0, openEnd);
      open = NO_CHUNK;
      openEnd = 0;
    }
  }

  /** A chunk is empty if the stack overflowed before its first record was written. */
  private int firstFrom(int chunk) {
    for (; endOf(chunk) == FIRST_RECORD_AT; chunk++) {
      if (isLast(chunk)) {
        return NONE;
      }
    }
    return chunk << OFFSET_BITS | FIRST_RECORD_AT;
  }

  private boolean isLast(int chunk) {
    return (firstChunk + chunkCount - 1 - chunk) % CHUNKS_MAX == 0;
  }

  private int endOf(int chunk) {
    byte[] bytes = chunks[chunk & (chunks.length - 1)];
    return bytes == open ? openEnd : (int) INTS.get(bytes, 0);
  }

  private int keyLength(int record) {
    return (char) CHARS.get(chunkOf(record), offsetOf(record) + KEY_LENGTH_AT);
  }

  private int valueLength(int record) {
    return (int) INTS.get(chunkOf(record), offsetOf(record) + VALUE_LENGTH_AT);
  }

  private byte[] chunkOf(int record) {
    return chunks[(record >>> OFFSET_BITS) & (chunks.length - 1)];
  }

  private static int offsetOf(int record) {
    return record & (CHUNK_BYTES - 1);
  }

  private static VarHandle viewOf(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.nativeOrder());
  }
}
