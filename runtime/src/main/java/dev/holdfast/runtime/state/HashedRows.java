package dev.holdfast.runtime.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's rows in no order, as some {@linkplain Bucket buckets}. A put is one probe and an
 * append, where a sorted insert at a random place waits for memory half a dozen times.
 */
final class HashedRows implements RowSet {
  private static final int BUCKET_BITS = 5;

  private final KeyHash hash;
  private final Bucket[] buckets = new Bucket[1 << BUCKET_BITS];
  private long weightBytes;
  private int nextToEvict;

  HashedRows(Key prefix, KeyHash hash) {
    this.hash = hash;
    Arrays.fill(buckets, new Bucket(prefix, 0, 0));
  }

  @Override
  public byte @Nullable [] get(Key key) {
    long hashed = hash.of(key);
    Bucket bucket = buckets[indexOf(hashed)];
    int row = bucket.rowIn(bucket.find(key, (int) hashed));
    return row < 0 ? UNKNOWN : bucket.value(row);
  }

  @Override
  public long put(Key key, byte @Nullable [] value, long stamp, long applied) {
    long hashed = hash.of(key);
    int index = indexOf(hashed);
    Bucket bucket = buckets[index];
    int bytes = bucket.sizeOf(key, value);
    if (!bucket.hasRoomFor(bytes)) {
      replace(index, bucket.withRoomFor(bytes, applied));
    }
    return buckets[index].put(key, (int) hashed, value, stamp);
  }

  @Override
  public void clear(Key from, Key to) {
    for (int index = 0; index < buckets.length; index++) {
      Bucket bucket = buckets[index];
      replace(index, bucket.copy(0, row -> !bucket.key(row).isIn(from, to)));
    }
  }

  @Override
  public void copyTo(RowSet other) {
    for (Bucket bucket : buckets) {
      for (int row : bucket.rows()) {
        var _ = other.put(bucket.key(row), bucket.value(row), bucket.stamp(row), Section.STORED);
      }
    }
  }

  @Override
  public long weightBytes() {
    return weightBytes;
  }

  @Override
  public int partCount() {
    return buckets.length;
  }

  @Override
  public int nextToEvict() {
    nextToEvict = (nextToEvict + 1) % buckets.length;
    return nextToEvict;
  }

  @Override
  public int fullPartOf(Key key) {
    int index = indexOf(hash.of(key));
    return buckets[index].isNearlyFull() ? index : -1;
  }

  @Override
  public List<Key> evictable(int index, long applied, boolean all) {
    Bucket bucket = buckets[index];
    var keys = new ArrayList<Key>();
    for (int row : bucket.rows()) {
      if ((all || keys.isEmpty()) && bucket.stamp(row) < applied && bucket.hasValue(row)) {
        keys.add(bucket.key(row));
      }
    }
    return keys;
  }

  @Override
  public void evict(int index, long applied) {
    Bucket bucket = buckets[index];
    replace(index, bucket.copy(0, row -> bucket.stamp(row) >= applied));
  }

  private void replace(int index, Bucket bucket) {
    weightBytes += bucket.weightBytes() - buckets[index].weightBytes();
    buckets[index] = bucket;
  }

  private static int indexOf(long hashed) {
    return (int) (hashed >>> (Long.SIZE - BUCKET_BITS));
  }
}
