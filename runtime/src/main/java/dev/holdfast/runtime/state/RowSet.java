package dev.holdfast.runtime.state;

import org.jspecify.annotations.Nullable;

/**
 * The rows that a {@link Table} has in memory. Each has a {@linkplain Section stamp}, and one with
 * no value says that its key is absent. They lie in <em>parts</em>, which are repacked and evicted
 * one at a time, so that no turn pays for the whole table.
 *
 * <p>Rows are packed into arrays. A hot object keeps some hundred thousand for seconds each. As
 * objects they would be just old enough for the collector to trace and move, which took half a
 * core.
 *
 * <p>A handler's read gets here, and its stack may overflow at any call. So each change makes all
 * its calls first, and then takes effect by plain assignments.
 *
 * <p>Where a method takes {@code applied}, the store has every row whose stamp is below that.
 */
sealed interface RowSet permits SortedRows, HashedRows {
  /** Stands for the value of a key that has no row here. Compare it by identity. */
  @SuppressWarnings("MutablePublicArray") // It has no element.
  byte[] UNKNOWN = {};

  /** Returns a key's value, null if it is absent, or {@link #UNKNOWN}. */
  byte @Nullable [] get(Key key);

  /** The keys from {@code from} up to but not {@code to}. */
  record Span(Key from, Key to) {
    static final Span ANY = new Span(Layout.HEAD, Layout.END);
  }

  /**
   * Sets a row. What was {@linkplain Section#STORED read from the store} replaces no row, since
   * that may be newer. Applied rows with no value may be dropped to make room.
   */
  void put(Key key, byte @Nullable [] value, long stamp, long applied);

  /**
   * Brings what a put of each key will need into the processor's cache, so that the waits for
   * memory overlap. Java has no instruction for that, so it loads them in loops that do little
   * else.
   *
   * @param scratch as long as {@code keys}; what is left there keeps the loads from being dropped
   */
  void prefetch(Key[] keys, int count, int[] scratch);

  /** Drops every row from {@code from} up to but not {@code to}. */
  void clear(Key from, Key to);

  /** Puts every row into an empty set. */
  void copyTo(RowSet other);

  /** Adds the keys of all values to a filter, and perhaps of some former ones. */
  void addAll(TableFilter filter);

  /** Returns true only if it has no row. */
  boolean isEmpty();

  long weightBytes();

  int partCount();

  /** Goes on round the parts. Returns the next to be evicted, or -1 if that is spared this time. */
  int nextToEvict(long applied);

  /** Returns where the values lie that {@link #evict} may leave to the store, or null for none. */
  @Nullable Span evictable(int index, long applied);

  /** Adds the keys of those values to a filter. */
  void addEvictable(int index, long applied, TableFilter filter);

  /** Drops those of a part's rows that the store has. */
  void evict(int index, long applied);
}
