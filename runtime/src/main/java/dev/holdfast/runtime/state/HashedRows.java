package dev.holdfast.runtime.state;

import static dev.holdfast.runtime.state.RowLog.NONE;

import org.jspecify.annotations.Nullable;

/**
 * A table's rows in no order: a {@linkplain RowLog log}, and an {@linkplain RowIndex index} of it.
 * A write is only appended. It is indexed at the next read, or when its chunk is full, together
 * with the others that came meanwhile, so that their waits for memory overlap.
 *
 * <p>The parts are the log's chunks, and only the oldest can be evicted. A row that has been read
 * since it was written is then written again, and so is spared once.
 */
final class HashedRows implements RowSet {
  /** About as many loads as a core can have under way, and far fewer lines than its cache holds. */
  private static final int FETCHED_AT_ONCE = 32;

  private static final int CHUNKS_CLEANED_MAX = 3;

  private final RowLog log;
  private final RowIndex index;
  private final KeyHash hash;
  private final int[] fetched = new int[FETCHED_AT_ONCE];

  /** The oldest record that the index has not been told of. */
  private int unindexed = NONE;

  /** The size of the records in the index that have a value. */
  private long liveBytes;

  HashedRows(Key prefix, KeyHash hash) {
    this.hash = hash;
    log = new RowLog(prefix);
    index = new RowIndex(log);
  }

  @Override
  public byte @Nullable [] get(Key key) {
    int record = find(key, hash.of(key));
    if (record == NONE) {
      return UNKNOWN;
    }
    log.markRead(record);
    return log.value(record);
  }

  @Override
  public void put(Key key, byte @Nullable [] value, long stamp, long applied) {
    long hashed = hash.of(key);
    if (stamp == Section.STORED && find(key, hashed) != NONE) {
      return;
    }
    if (!log.hasRoomFor(log.sizeOf(key, value))) {
      catchUp();
      clean(applied);
    }
    int record = log.append(key, hashed, value, stamp);
    unindexed = unindexed == NONE ? record : unindexed;
  }

  @Override
  public void clear(Key from, Key to) {
    catchUp();
    for (int record = log.first(); record != NONE; record = log.next(record)) {
      if (index.contains(record) && log.key(record).isIn(from, to)) {
        remove(record);
      }
    }
  }

  @Override
  public void copyTo(RowSet other) {
    catchUp();
    for (int record = log.first(); record != NONE; record = log.next(record)) {
      if (index.contains(record)) {
        other.put(log.key(record), log.value(record), log.stamp(record), Section.STORED);
      }
    }
  }

  @Override
  public long weightBytes() {
    return log.weightBytes() + index.weightBytes();
  }

  @Override
  public int partCount() {
    return log.chunkCount();
  }

  @Override
  public int nextToEvict() {
    return 0;
  }

  @Override
  public int fullPartOf(Key key) {
    return log.chunkCount() > 1 ? 0 : -1;
  }

  @Override
  public @Nullable Span evictable(int part, long applied) {
    int record = log.isFirstChunkStored(applied) ? log.first() : NONE;
    for (; log.isInFirstChunk(record); record = log.next(record)) {
      if (log.hasValue(record)) {
        return Span.ANY;
      }
    }
    return null;
  }

  /** It adds replaced values too, which is safe, and spares a look at the index for each. */
  @Override
  public void addEvictable(int part, long applied, TableFilter filter) {
    for (int record = log.first(); log.isInFirstChunk(record); record = log.next(record)) {
      if (log.hasValue(record)) {
        filter.add(log.hash(record));
      }
    }
  }

  @Override
  public void evict(int part, long applied) {
    if (log.isFirstChunkStored(applied)) {
      dropFirstChunk(false);
    }
  }

  private int find(Key key, long hashed) {
    catchUp();
    return index.find(key, (int) hashed);
  }

  /** Frees what has been replaced or deleted, once that is over half of the log. */
  private void clean(long applied) {
    for (int left = CHUNKS_CLEANED_MAX; left > 0; left--) {
      if (log.weightBytes() > 2 * (liveBytes + RowLog.CHUNK_BYTES)
          && log.isFirstChunkStored(applied)) {
        dropFirstChunk(true);
      }
    }
  }

  private void dropFirstChunk(boolean keepsValues) {
    catchUp();
    log.closeFirstChunk();
    int record = log.first();
    for (int ahead = 0; log.isInFirstChunk(record); record = log.next(record), ahead--) {
      ahead = ahead > 0 ? ahead : fetchSlots(record);
      if (!index.contains(record)) {
        continue;
      }
      if (log.hasValue(record) && (keepsValues || log.wasRead(record))) {
        int copy = log.appendCopy(record);
        unindexed = unindexed == NONE ? copy : unindexed;
      } else {
        remove(record);
      }
    }
    catchUp();
    log.dropFirstChunk();
  }

  private void remove(int record) {
    int bytes = liveBytesOf(record);
    index.remove(record);
    liveBytes -= bytes;
  }

  /** A record that is indexed twice, because the stack overflowed, replaces itself. */
  private void catchUp() {
    for (int ahead = 0; unindexed != NONE; ahead--) {
      int next = log.next(unindexed);
      if (ahead <= 0 && next != NONE) {
        ahead = fetchSlots(unindexed);
        fetchRecords(ahead);
      }
      int former = index.put(unindexed);
      liveBytes += liveBytesOf(unindexed) - (former == NONE ? 0 : liveBytesOf(former));
      unindexed = next;
    }
  }

  /**
   * Brings the slots of some records into the processor's cache, and returns of how many. Java has
   * no instruction for that, so it loads them in a loop that does nothing else.
   */
  private int fetchSlots(int first) {
    int count = 0;
    for (int record = first; record != NONE && count < fetched.length; record = log.next(record)) {
      fetched[count++] = (int) log.hash(record);
    }
    for (int i = 0; i < count; i++) {
      fetched[i] = index.peek(fetched[i]);
    }
    return count;
  }

  /** Does the same for the records that those slots name. */
  private void fetchRecords(int count) {
    for (int i = 0; i < count; i++) {
      if (fetched[i] != NONE) {
        fetched[i] = log.length(fetched[i]);
      }
    }
  }

  private int liveBytesOf(int record) {
    return log.hasValue(record) ? log.length(record) : 0;
  }
}
