package dev.holdfast.runtime.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows in the order in which they came, with a flat index that finds each key's latest. They leave
 * a chunk at a time, oldest first, and the index is not told: it chains a bucket's records from the
 * newest back, and a search stops at the first that has left. Records join the index only at the
 * next search, together, so a row that is never read costs one copy.
 *
 * <p>A record is known by its <em>position</em>, which only ever rises. It has a <em>mark</em>,
 * which is its user's. As in a {@link RowSet}, a stack that overflows leaves no change half made.
 */
public final class RowRing {
  /** Is below every position. */
  public static final long NONE = 0;

  private static final int OFFSET_BITS = 14;
  private static final int CHUNK_BYTES_MAX = 1 << OFFSET_BITS;
  private static final int CHUNK_BYTES_MIN = 256;
  private static final int BUCKETS_MIN = 8;
  private static final int EMPTY_BYTES = 208;

  /** A bucket is a position above this many bits, of which each record in its chain has set one. */
  private static final int HINT_BITS = 16;

  private static final int HASH_AT = Long.BYTES;
  private static final int MARK_AT = HASH_AT + Long.BYTES;
  private static final int KEY_LENGTH_AT = MARK_AT + Long.BYTES;
  private static final int VALUE_LENGTH_AT = KEY_LENGTH_AT + Integer.BYTES;
  private static final int KEY_AT = VALUE_LENGTH_AT + Integer.BYTES;
  private static final int NO_VALUE = -1;
  private static final int LINE_BYTES = 64;

  /** Few records lie deeper in their chains. */
  private static final int PREFETCHED_STEPS = 2;

  private static final VarHandle LONGS = viewOf(long[].class);
  private static final VarHandle INTS = viewOf(int[].class);
  private static final Chunk NO_CHUNK = new Chunk(0);

  private final KeyHash hash;
  private final HighWater highest = new HighWater();

  /** By their numbers, which wrap around here. */
  private Chunk[] chunks = {NO_CHUNK, NO_CHUNK};

  /** Their bytes, in the same places, so that a search waits for no chunk to be fetched. */
  private byte[][] contents = {NO_CHUNK.bytes, NO_CHUNK.bytes};

  private long firstChunk = 1;
  private long endChunk = 1;
  private Chunk open = NO_CHUNK;
  private long chunkBytes;
  private int size;

  private long[] buckets = new long[BUCKETS_MIN];

  /** The first record that the index lacks, as it does all later ones. It may have left. */
  private long unindexed = NONE;

  /** Keeps the compiler from dropping loads that are made early only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  private static final class Chunk {
    final byte[] bytes;
    int end;
    int records;

    /** It stays until the store has this. */
    long stamp = Long.MAX_VALUE;

    Chunk(int length) {
      bytes = new byte[length];
    }
  }

  RowRing(KeyHash hash) {
    this.hash = hash;
  }

  /** Returns whether it has no record. */
  public boolean isEmpty() {
    return size == 0;
  }

  /** Returns how much memory this holds. */
  public long weightBytes() {
    return EMPTY_BYTES + chunkBytes + (long) Long.BYTES * (buckets.length + 2 * chunks.length);
  }

  /** Adds a record, which hides any earlier one of its key, and returns its position. */
  public long add(Key key, byte @Nullable [] value, long mark) {
    return add(key, hash.of(key), value, mark);
  }

  long add(Key key, long hashed, byte @Nullable [] value, long mark) {
    int length = KEY_AT + key.length() + (value == null ? 0 : value.length);
    if (length > open.bytes.length - open.end) {
      addChunk(length);
    }
    highest.raiseTo(key);
    Chunk chunk = open;
    byte[] bytes = chunk.bytes;
    int at = chunk.end;
    long position = (endChunk - 1) << OFFSET_BITS | at;
    LONGS.set(bytes, at + HASH_AT, hashed);
    LONGS.set(bytes, at + MARK_AT, mark);
    INTS.set(bytes, at + KEY_LENGTH_AT, key.length());
    INTS.set(bytes, at + VALUE_LENGTH_AT, value == null ? NO_VALUE : value.length);
    key.copyTo(0, bytes, at + KEY_AT);
    if (value != null) {
      System.arraycopy(value, 0, bytes, at + KEY_AT + key.length(), value.length);
    }
    unindexed = unindexed == NONE ? position : unindexed;
    chunk.end = at + length;
    chunk.records++;
    size++;
    return position;
  }

  /** Returns the key's latest record, or {@link #NONE}. */
  public long find(Key key) {
    return mayHave(key) ? find(key, hash.of(key)) : NONE;
  }

  boolean mayHave(Key key) {
    return !highest.isBelow(key);
  }

  long find(Key key, long hashed) {
    if (unindexed != NONE) {
      indexNewest();
    }
    long bucket = buckets[bucketOf(hashed)];
    long record = (bucket & hintOf(hashed)) == 0 ? NONE : bucket >>> HINT_BITS;
    while (has(record)) {
      byte[] bytes = bytesOf(record);
      int at = offsetOf(record);
      if ((long) LONGS.get(bytes, at + HASH_AT) == hashed
          && key.isAt(0, bytes, at + KEY_AT, keyLength(record))) {
        return record;
      }
      record = formerOf(record);
    }
    return NONE;
  }

  /**
   * Loads what {@link #find} would for keys with these hashes: their buckets, and then their
   * records.
   */
  public void prefetch(long[] hashes) {
    if (unindexed != NONE) {
      indexNewest();
    }
    int count = hashes.length;
    prefetchBuckets(hashes);
    var records = new long[count];
    for (int i = 0; i < count; i++) {
      records[i] = buckets[bucketOf(hashes[i])] >>> HINT_BITS;
    }
    for (int step = 0; step < PREFETCHED_STEPS; step++) {
      long sum = 0;
      for (long record : records) {
        if (has(record)) {
          byte[] bytes = bytesOf(record);
          int at = offsetOf(record);
          sum += bytes[at] + bytes[Math.min(at + LINE_BYTES, bytes.length - 1)];
        }
      }
      touched = sum;
      for (int i = 0; i < count; i++) {
        long record = records[i];
        records[i] = has(record) && hashOf(record) != hashes[i] ? formerOf(record) : NONE;
      }
    }
  }

  /** Loads what {@link #find} would for keys that it lacks. */
  void prefetchBuckets(long[] hashes) {
    long sum = 0;
    for (long hashed : hashes) {
      sum += buckets[bucketOf(hashed)];
    }
    touched = sum;
  }

  /** Returns the oldest record, or {@link #NONE}. */
  public long first() {
    return firstFrom(firstChunk);
  }

  /** Returns the record that was added next, or {@link #NONE}. */
  public long next(long record) {
    int length = KEY_AT + keyLength(record) + Math.max(0, valueLength(record));
    return offsetOf(record) + length < chunkAt(record >>> OFFSET_BITS).end
        ? record + length
        : firstFrom((record >>> OFFSET_BITS) + 1);
  }

  /** Returns a record's key. */
  public Key key(long record) {
    int from = offsetOf(record) + KEY_AT;
    return new Key(Arrays.copyOfRange(bytesOf(record), from, from + keyLength(record)));
  }

  /** Returns a record's value. */
  public byte @Nullable [] value(long record) {
    int length = valueLength(record);
    int from = offsetOf(record) + KEY_AT + keyLength(record);
    return length == NO_VALUE ? null : Arrays.copyOfRange(bytesOf(record), from, from + length);
  }

  /** Returns a record's mark. */
  public long mark(long record) {
    return (long) LONGS.get(bytesOf(record), offsetOf(record) + MARK_AT);
  }

  /** Changes a record's mark. */
  public void setMark(long record, long mark) {
    LONGS.set(bytesOf(record), offsetOf(record) + MARK_AT, mark);
  }

  /**
   * Lets a record's chunk leave once the store has a stamp. Adding to the chunk does not undo that.
   */
  public void keepUntil(long record, long stamp) {
    chunkAt(record >>> OFFSET_BITS).stamp = stamp;
  }

  /** Returns the stamp that the oldest chunk waits for, or the highest there is. */
  public long firstChunkStamp() {
    if (firstChunk == endChunk) {
      return Long.MAX_VALUE;
    }
    return chunkAt(firstChunk).end == 0 ? Section.STORED : chunkAt(firstChunk).stamp;
  }

  /** Returns whether there is such a record, and it lies in the oldest chunk. */
  public boolean isInFirstChunk(long record) {
    return record >>> OFFSET_BITS == firstChunk;
  }

  /** Drops the oldest chunk, of which there must be one. */
  public void dropFirstChunk() {
    Chunk chunk = chunkAt(firstChunk);
    chunks[(int) firstChunk & (chunks.length - 1)] = NO_CHUNK;
    contents[(int) firstChunk & (chunks.length - 1)] = NO_CHUNK.bytes;
    firstChunk++;
    open = firstChunk == endChunk ? NO_CHUNK : open;
    chunkBytes -= chunk.bytes.length;
    size -= chunk.records;
    if (buckets.length > BUCKETS_MIN && size < buckets.length / 16) {
      replaceIndex();
    }
  }

  /** Returns whether it has a full chunk, and more than so many bytes. */
  boolean hasMoreThan(int bytes) {
    return endChunk - firstChunk > 1 && chunkBytes > bytes;
  }

  /** Adds the keys of all values to a filter that has the same hash. */
  void addAllTo(TableFilter filter) {
    for (long record = first(); record != NONE; record = next(record)) {
      if (valueLength(record) != NO_VALUE) {
        filter.add(hashOf(record));
      }
    }
  }

  private boolean has(long record) {
    return record >>> OFFSET_BITS >= firstChunk;
  }

  /** Returns what a bucket becomes as a record joins it. */
  private long link(long record, long hashed, long bucket) {
    long hints = has(bucket >>> HINT_BITS) ? bucket & ((1 << HINT_BITS) - 1) : 0;
    return record << HINT_BITS | hints | hintOf(hashed);
  }

  private void indexNewest() {
    if (size > buckets.length) {
      replaceIndex();
    } else if (!has(unindexed)) {
      unindexed = first();
    }
    while (unindexed != NONE) {
      long record = unindexed;
      long following = next(record);
      long hashed = hashOf(record);
      int bucket = bucketOf(hashed);
      LONGS.set(bytesOf(record), offsetOf(record), buckets[bucket] >>> HINT_BITS);
      buckets[bucket] = link(record, hashed, buckets[bucket]);
      unindexed = following;
    }
  }

  private void replaceIndex() {
    long first = first();
    buckets = new long[Math.max(BUCKETS_MIN, Integer.highestOneBit(size) * 2)];
    unindexed = first;
  }

  /** A record that is too long for a chunk fills one of its own. */
  private void addChunk(int recordBytes) {
    if (endChunk - firstChunk == chunks.length) {
      var larger = new Chunk[2 * chunks.length];
      Arrays.fill(larger, NO_CHUNK);
      for (long number = firstChunk; number < endChunk; number++) {
        larger[(int) number & (larger.length - 1)] = chunkAt(number);
      }
      var largerContents = new byte[larger.length][];
      Arrays.setAll(largerContents, place -> larger[place].bytes);
      chunks = larger;
      contents = largerContents;
    }
    int usual = Math.clamp(chunkBytes / 4, CHUNK_BYTES_MIN, CHUNK_BYTES_MAX);
    var chunk = new Chunk(Math.max(usual, recordBytes));
    contents[(int) endChunk & (chunks.length - 1)] = chunk.bytes;
    chunks[(int) endChunk++ & (chunks.length - 1)] = chunk;
    open = chunk;
    chunkBytes += chunk.bytes.length;
  }

  /** A chunk is empty if the stack overflowed before its first record was written. */
  private long firstFrom(long chunk) {
    for (long number = chunk; number < endChunk; number++) {
      if (chunkAt(number).end > 0) {
        return number << OFFSET_BITS;
      }
    }
    return NONE;
  }

  private int bucketOf(long hashed) {
    return (int) hashed & (buckets.length - 1);
  }

  private static long hintOf(long hashed) {
    return 1L << (hashed >>> 60);
  }

  /** Returns the record before it in its bucket's chain, which may have left. */
  private long formerOf(long record) {
    return (long) LONGS.get(bytesOf(record), offsetOf(record));
  }

  /** Returns the hash of a record's key. */
  public long hashOf(long record) {
    return (long) LONGS.get(bytesOf(record), offsetOf(record) + HASH_AT);
  }

  private int keyLength(long record) {
    return (int) INTS.get(bytesOf(record), offsetOf(record) + KEY_LENGTH_AT);
  }

  private int valueLength(long record) {
    return (int) INTS.get(bytesOf(record), offsetOf(record) + VALUE_LENGTH_AT);
  }

  private byte[] bytesOf(long record) {
    return contents[(int) (record >>> OFFSET_BITS) & (contents.length - 1)];
  }

  private Chunk chunkAt(long number) {
    return chunks[(int) number & (chunks.length - 1)];
  }

  private static int offsetOf(long record) {
    return (int) record & (CHUNK_BYTES_MAX - 1);
  }

  private static VarHandle viewOf(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.nativeOrder());
  }
}
