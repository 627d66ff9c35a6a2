package dev.holdfast.runtime.state;

import static dev.holdfast.runtime.state.RowLog.NONE;

import org.jspecify.annotations.Nullable;

/**
 * A table's rows in no order: a {@linkplain RowLog log}, and an {@linkplain RowIndex index} of it.
 * A write overwrites its key's record if it fits there, and is appended otherwise.
 *
 * <p>The parts are the log's chunks, and only the oldest can be evicted. A row that must stay is
 * then appended again. So is one that has been read since it was appended.
 */
final class HashedRows implements RowSet {
  private static final int PREFETCHED_MAX = 64;

  /** Each byte that is written or freed pays for cleaning this many, so no put pays for all. */
  private static final long CLEANED_PER_BYTE = 4;

  private final RowLog log;
  private final RowIndex index;
  private final KeyHash hash;
  private final HighWater highest = new HighWater();
  private final int[] tags = new int[PREFETCHED_MAX];

  /** About the size of the records in the index that have a value. */
  private long liveBytes;

  /** How much cleaning has been paid for. */
  private long cleaningBytes;

  /**
   * When eviction last met a chunk of which the store had nothing. Later writes are newer still.
   */
  private long stuckAtApplied;

  /** How many chunks reach to the last row that the store already had when it was appended. */
  private int chunksThroughStored;

  HashedRows(Key prefix, KeyHash hash) {
    this.hash = hash;
    log = new RowLog(prefix);
    index = new RowIndex(log);
  }

  @Override
  public byte @Nullable [] get(Key key) {
    int record = highest.isBelow(key) ? NONE : index.find(key, (int) hash.of(key));
    if (record == NONE) {
      return UNKNOWN;
    }
    log.markRead(record);
    return log.value(record);
  }

  @Override
  public void put(Key key, byte @Nullable [] value, long stamp, long applied) {
    highest.raiseTo(key);
    int bytes = log.sizeOf(key, value);
    long hashed = hash.of(key);
    int former = index.find(key, (int) hashed);
    if (former != NONE && stamp == Section.STORED) {
      return;
    }
    int formerBytes = former == NONE ? 0 : liveBytesOf(former);
    if (former != NONE && bytes <= log.length(former)) {
      log.overwrite(former, value, stamp);
    } else {
      index.put((int) hashed, former, log.append(key, hashed, value, stamp));
      noteAppended(stamp, applied);
    }
    liveBytes += (value == null ? 0 : bytes) - formerBytes;
    clean(Math.max(bytes, formerBytes), applied);
  }

  @Override
  public void prefetch(Key[] keys, int count, int[] scratch) {
    for (int i = 0; i < count; i++) {
      scratch[i] = (int) hash.of(keys[i]);
    }
    prefetchSlots(scratch, count);
    for (int i = 0; i < count; i++) {
      if (scratch[i] != NONE) {
        scratch[i] = log.touch(scratch[i]);
      }
    }
  }

  @Override
  public void clear(Key from, Key to) {
    for (int record = log.first(); record != NONE; record = log.next(record)) {
      if (index.contains(record) && log.key(record).isIn(from, to)) {
        remove(record);
      }
    }
  }

  @Override
  public void copyTo(RowSet other) {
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
  public int nextToEvict(long applied) {
    return applied == stuckAtApplied && chunksThroughStored == 0 ? -1 : 0;
  }

  @Override
  public boolean isEmpty() {
    return log.chunkCount() == 0;
  }

  @Override
  public void addAll(TableFilter filter) {
    for (int record = log.first(); record != NONE; record = log.next(record)) {
      if (log.hasValue(record)) {
        filter.add(log.hash(record));
      }
    }
  }

  @Override
  public @Nullable Span evictable(int part, long applied) {
    for (int record = log.first(); log.isInFirstChunk(record); record = log.next(record)) {
      if (log.stamp(record) < applied && log.hasValue(record)) {
        return Span.ANY;
      }
    }
    return null;
  }

  /** It adds some that stay too, which is safe, and spares a look at the index for each. */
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
    if (log.chunkCount() > 0) {
      stuckAtApplied = dropFirstChunk(applied, false) ? stuckAtApplied : applied;
    }
  }

  /** Frees what has been replaced or deleted, once that is over half of the log. */
  private void clean(int changedBytes, long applied) {
    cleaningBytes = isWasteful() ? cleaningBytes + CLEANED_PER_BYTE * changedBytes : 0;
    while (cleaningBytes > 0 && isWasteful()) {
      cleaningBytes -= log.firstChunkBytes();
      var _ = dropFirstChunk(applied, true);
    }
  }

  private boolean isWasteful() {
    return log.weightBytes() > 2 * (Math.max(0, liveBytes) + RowLog.CHUNK_BYTES);
  }

  /** Returns whether the store had any of its records. */
  private boolean dropFirstChunk(long applied, boolean keepsValues) {
    boolean wasAnyStored = false;
    log.closeFirstChunk();
    int record = log.first();
    for (int ahead = 0; log.isInFirstChunk(record); record = log.next(record), ahead--) {
      ahead = ahead > 0 ? ahead : prefetchSlotsFrom(record);
      wasAnyStored |= log.stamp(record) < applied;
      if (!index.contains(record)) {
        continue;
      }
      if (log.stamp(record) >= applied
          || (log.hasValue(record) && (keepsValues || log.wasRead(record)))) {
        index.put((int) log.hash(record), record, log.appendCopy(record));
        noteAppended(log.stamp(record), applied);
      } else {
        remove(record);
      }
    }
    log.dropFirstChunk();
    chunksThroughStored = Math.max(0, chunksThroughStored - 1);
    return wasAnyStored;
  }

  private void noteAppended(long stamp, long applied) {
    if (stamp < applied) {
      chunksThroughStored = log.chunkCount();
    }
  }

  private void remove(int record) {
    int bytes = liveBytesOf(record);
    index.remove(record);
    liveBytes -= bytes;
  }

  /** Returns for how many records it has done so. */
  private int prefetchSlotsFrom(int first) {
    int count = 0;
    for (int record = first; record != NONE && count < tags.length; record = log.next(record)) {
      tags[count++] = (int) log.hash(record);
    }
    prefetchSlots(tags, count);
    return count;
  }

  /** Replaces each tag with the record that it probably stands for. */
  private void prefetchSlots(int[] some, int count) {
    for (int i = 0; i < count; i++) {
      some[i] = index.peek(some[i]);
    }
  }

  private int liveBytesOf(int record) {
    return log.hasValue(record) ? log.usedLength(record) : 0;
  }
}
