package dev.holdfast.runtime.index;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an index that are in memory: all those below the <em>horizon</em>, but for any that
 * have been set aside. When they outgrow their bound, the horizon comes down.
 *
 * <p>A node may own any number of shards, and a dead service fills a window in each. So once they
 * are large together, only modest ones grow.
 */
final class Window<R extends Row> {
  private static final int MODEST_SHARE = 96;

  /** The loop takes a page in at once. */
  private static final long PAGE_BYTES_MAX = 512 << 10;

  private final ObjectHost host;
  private final TreeMap<Key, R> rows = new TreeMap<>();
  private final Key end;
  private final long bytesMax;
  private long bytes;
  private Key horizon;
  private @Nullable Key firstAside;
  private boolean gainedSinceAside;

  Window(ObjectHost host, Key horizon, Key end, long bytesMax) {
    this.host = host;
    this.horizon = horizon;
    this.end = end;
    this.bytesMax = bytesMax;
  }

  Key horizon() {
    return horizon;
  }

  void extendTo(Key higher) {
    horizon = higher;
  }

  /** Returns whether a row with this key belongs in memory and is not there yet. */
  boolean lacks(Key key) {
    return key.isBelow(horizon) && !rows.containsKey(key);
  }

  void add(R row) {
    // Rows that are here may be under way, so a full node stops the growth and evicts no more.
    long bound = Math.max(bytes, bound());
    rows.put(row.key(), row);
    account(row.weightBytes());
    while (bytes > bound && rows.size() > 1) {
      horizon = rows.lastKey();
      remove(horizon);
    }
  }

  /** Takes out a row whose work is done. */
  void finish(Key key) {
    gainedSinceAside |= rows.containsKey(key);
    remove(key);
  }

  private void remove(Key key) {
    R row = rows.remove(key);
    if (row != null) {
      account(-row.weightBytes());
      row.leave();
    }
  }

  boolean wantsPage() {
    return horizon.isBelow(end) && bytes <= bound() / 2;
  }

  long pageBytes() {
    return Math.min(bound() / 4, PAGE_BYTES_MAX);
  }

  private long bound() {
    return host.windowsMayGrow() ? bytesMax : bytesMax / MODEST_SHARE;
  }

  private void account(long change) {
    bytes += change;
    host.addWindowBytes(change);
  }

  /** Drops the stuck rows if they keep others out of memory, and returns whether it dropped any. */
  boolean setAsideStuck() {
    if (!keepsWorkOut() || wantsPage()) {
      return false;
    }
    List<Key> stuck = rows.values().stream().filter(Row::isStuck).map(Row::key).toList();
    for (Key key : stuck) {
      firstAside = firstAside == null ? key : key.min(firstAside);
      gainedSinceAside = false;
      remove(key);
    }
    return !stuck.isEmpty();
  }

  boolean hasAside() {
    return firstAside != null;
  }

  /** Returns whether any row has been finished since the last was set aside. */
  boolean hasGained() {
    return gainedSinceAside;
  }

  /** Returns whether rows above the horizon may be ready to be worked on. */
  boolean keepsWorkOut() {
    return horizon.isBelow(end) && (rows.isEmpty() || !rows.lastEntry().getValue().isEarly());
  }

  /** Brings the horizon down to the first row set aside, so that paging finds them all again. */
  void rewind() {
    if (firstAside != null) {
      horizon = horizon.min(firstAside);
      firstAside = null;
      List.copyOf(rows.tailMap(horizon).keySet()).forEach(this::remove);
    }
  }

  /** Returns a key that no row is below, in memory or not. */
  Key lowerBound() {
    Key bound = rows.isEmpty() ? horizon : rows.firstKey();
    return firstAside == null ? bound : bound.min(firstAside);
  }

  boolean holdsEverything() {
    return horizon.equals(end) && firstAside == null;
  }

  int size() {
    return rows.size();
  }

  Collection<R> between(Key from, Key to) {
    return rows.subMap(from, to).values();
  }
}
