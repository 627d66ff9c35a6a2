package dev.holdfast.runtime.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A busy {@link Table}'s writes of the last second or so, in front of its other rows. A write is
 * only appended to a {@link WriteRing}, and all further work waits until something needs it:
 *
 * <ul>
 *   <li>A read <em>indexes</em> the writes that came since the last one.
 *   <li>A scan <em>applies</em> them to the rows, but only if one lies in its way.
 *   <li>The oldest are <em>retired</em> when the ring is full. One that has been overwritten by
 *       then is skipped, so a row that is soon deleted never reaches the rows at all.
 * </ul>
 *
 * <p>Each of these takes many writes at once, so that their waits for memory overlap. The first two
 * run on a handler's stack, which may overflow at any call, so each of their steps can be repeated.
 * See journal/rows-that-die-young.md.
 */
final class RecentWrites {
  static final int CAPACITY_MIN = 4 << 10;

  private static final int RETIRED_BYTES_MAX = 16 << 10;
  private static final int BYTES_PER_BUCKET = 32;
  private static final int AT_ONCE = 32;
  private static final int PREFETCHED_MIN = 4;
  private static final int SUMMARY_BITS = 16;
  private static final long SUMMARY = (1L << SUMMARY_BITS) - 1;

  private final Key prefix;
  private final KeyHash hash;
  private final WriteRing ring;

  /**
   * By hash: the position of the newest write, which links to earlier ones. Below it is a bit for
   * each of their keys, so that the search for a new key seldom looks at any of them.
   */
  private long[] buckets = new long[CAPACITY_MIN / BYTES_PER_BUCKET];

  // The positions of the first writes that are not indexed, not applied, and not examined.
  private long indexed;
  private long applied;
  private long examined;

  // A range in which no write lies that is examined and not applied.
  private Key clearFrom = Layout.HEAD;
  private Key clearTo = Layout.END;

  private @Nullable Key lastKey;
  private long lastPosition;
  private long lastDeletion;

  /** Keeps the compiler from dropping loads that are made early only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  RecentWrites(Key prefix, KeyHash hash) {
    this.prefix = prefix;
    this.hash = hash;
    ring = new WriteRing(prefix, CAPACITY_MIN);
    forgetBefore(ring.start());
  }

  WriteRing ring() {
    return ring;
  }

  long weightBytes() {
    return ring.weightBytes() + (long) Long.BYTES * buckets.length;
  }

  /** The ring must have room. */
  @SuppressWarnings("ReferenceEquality") // A cell has one key for all its writes.
  void add(Key key, byte @Nullable [] value, long stamp) {
    if (key == lastKey && Math.max(indexed, examined) <= lastPosition) {
      ring.dropFrom(lastPosition);
    }
    lastPosition = ring.append(key, hash.of(key), value, stamp);
    lastKey = key;
    lastDeletion = value == null ? lastPosition : lastDeletion;
  }

  /**
   * Does some of the next scan's work, so that one turn does not pay for a whole ring. Only writes
   * among which there are deletions gain from waiting.
   */
  void prepareForScan(RowSet rows, long stored) {
    if (lastDeletion < applied) {
      applyTo(rows, stored);
    } else {
      index();
    }
  }

  /** Does what {@link RowSet#get} does. */
  byte @Nullable [] get(Key key) {
    long hashed = hash.of(key);
    index();
    for (long at = firstFor(hashed); at >= ring.start(); at = ring.link(at)) {
      if (ring.hash(at) == hashed && ring.hasKey(at, key)) {
        return ring.value(at);
      }
    }
    return RowSet.UNKNOWN;
  }

  /** Returns how far a scan of the rows can go from a key, and miss no write. */
  Key clearFrom(Key from) {
    if (examined > applied && from.isBelow(clearFrom)) {
      return from;
    }
    Key first = from.max(prefix);
    clearFrom = from;
    for (; examined < ring.end() && from.isBelow(clearTo); examined = ring.next(examined)) {
      boolean isBelow = clearTo.equals(Layout.END) || ring.compare(examined, clearTo) < 0;
      if (isBelow && ring.compare(examined, first) >= 0) {
        clearTo = ring.key(examined);
      }
    }
    return clearTo.max(from);
  }

  /** Applies all writes. They stay here too, where a read finds them sooner. */
  void applyTo(RowSet rows, long stored) {
    apply(ring.end(), rows, stored, false);
    examined = applied;
    clearTo = Layout.END;
  }

  /** Applies all writes, and empties the ring. */
  void retireAll(RowSet rows, long stored) {
    applyTo(rows, stored);
    forgetBefore(ring.end());
  }

  /** Returns the position of the last of the writes that are to be retired next. */
  long lastOfOldest() {
    long limit =
        Math.min(ring.end(), ring.start() + Math.min(ring.capacity() / 4, RETIRED_BYTES_MAX));
    long last = ring.start();
    for (long next = ring.next(last); next < limit; next = ring.next(last)) {
      last = next;
    }
    return last;
  }

  /** Moves the writes up to and including {@code last} into the rows. */
  void retireThrough(long last, RowSet rows, long stored) {
    apply(ring.next(last), rows, stored, false);
    forgetBefore(ring.next(last));
  }

  /** Leaves those writes to the store instead, but for any that put a row out of date. */
  void dropThrough(long last, RowSet rows, long stored, @Nullable TableFilter filter) {
    long end = ring.next(last);
    for (long at = ring.start(); filter != null && at < end; at = ring.next(at)) {
      filter.add(ring.hash(at));
    }
    if (!rows.isEmpty()) {
      apply(end, rows, stored, true);
    }
    forgetBefore(end);
  }

  /** Doubles the ring. */
  void grow() {
    var more = new long[2 * buckets.length];
    long start = ring.start();
    ring.grow();
    buckets = more;
    indexed = start;
    lastKey = null;
  }

  private void forgetBefore(long position) {
    indexed = Math.max(indexed, position);
    applied = Math.max(applied, position);
    examined = Math.max(examined, position);
    ring.dropBefore(position);
  }

  private void apply(long end, RowSet rows, long stored, boolean onlyReplaces) {
    if (applied >= end) {
      return;
    }
    index();
    var keys = new Key[(int) Math.min(AT_ONCE, (end - applied) / WriteRing.RECORD_BYTES_MIN)];
    var scratch = new int[keys.length];
    Key highest = lastDeletion >= applied && rows instanceof SortedRows it ? it.highest() : null;
    while (applied < end) {
      int count = 0;
      long next = applied;
      for (; next < end && count < keys.length; next = ring.next(next)) {
        if (highest != null && isStoredDeletion(next, stored) && ring.compare(next, highest) > 0) {
          ring.markNeedless(next);
        } else if (!ring.isNeedless(next)) {
          keys[count++] = ring.key(next);
        }
      }
      if (count >= PREFETCHED_MIN && rows.weightBytes() > RowSet.CACHED_BYTES_MAX) {
        rows.prefetch(keys, count, scratch);
      }
      count = 0;
      for (long at = applied; at < next; at = ring.next(at)) {
        if (!ring.isNeedless(at)) {
          Key key = keys[count++];
          boolean adds = !onlyReplaces && !isStoredDeletion(at, stored);
          if (adds || rows.get(key) != RowSet.UNKNOWN) {
            rows.put(key, ring.value(at), ring.stamp(at), stored);
          }
        }
      }
      applied = next;
    }
  }

  /** The rows need such a write only if they have its key. */
  private boolean isStoredDeletion(long write, long stored) {
    return !ring.hasValue(write) && ring.stamp(write) < stored;
  }

  private void index() {
    while (indexed < ring.end()) {
      long next = ring.next(indexed);
      for (long end = next == ring.end() ? next : prefetch(); indexed < end; ) {
        index(indexed);
        indexed = ring.next(indexed);
      }
    }
  }

  /** Loads what indexing the next few writes will need, and returns where those end. */
  private long prefetch() {
    long sum = 0;
    long end = indexed;
    for (int left = AT_ONCE; left > 0 && end < ring.end(); left--, end = ring.next(end)) {
      sum += buckets[bucketOf(ring.hash(end))];
    }
    for (long at = indexed; at < end; at = ring.next(at)) {
      sum += ring.touch(firstFor(ring.hash(at)));
    }
    touched = sum;
    return end;
  }

  private void index(long write) {
    long hashed = ring.hash(write);
    int bucket = bucketOf(hashed);
    long newest = buckets[bucket] >>> SUMMARY_BITS;
    long summary = newest < ring.start() ? 0 : buckets[bucket] & SUMMARY;
    if (newest != write) {
      ring.setLink(write, newest);
      buckets[bucket] = write << SUMMARY_BITS | summary | 1L << bitOf(hashed);
    }
    if ((summary >>> bitOf(hashed) & 1) == 0) {
      return;
    }
    for (long later = write, at = ring.link(write); at >= ring.start(); at = ring.link(at)) {
      if (ring.hash(at) == hashed && ring.haveSameKey(at, write)) {
        ring.markNeedless(at);
        ring.setLink(later, ring.link(at));
        return;
      }
      later = at;
    }
  }

  /** Returns where the search for a key begins, or 0. It has no branch to mispredict. */
  private long firstFor(long hashed) {
    long bucket = buckets[bucketOf(hashed)];
    return bucket >>> SUMMARY_BITS & -(bucket >>> bitOf(hashed) & 1);
  }

  private int bucketOf(long hashed) {
    return (int) hashed & (buckets.length - 1);
  }

  private static int bitOf(long hashed) {
    return (int) (hashed >>> Integer.SIZE) & (SUMMARY_BITS - 1);
  }
}
