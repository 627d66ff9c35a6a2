package dev.holdfast.runtime.index;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an index that are in memory: all those below the <em>horizon</em>, but for any that
 * have been set aside, or are in an {@link Overflow}. When they outgrow their bound, the horizon
 * comes down.
 *
 * <p>Rows that will not be needed for a long while get only a small part of that bound, and are not
 * paged in before their time. Most timers are cancelled by then, and so never cost the loop a
 * thing.
 *
 * <p>A node may own any number of shards, and a dead service fills a window in each. So once they
 * are large together, only modest ones grow. Those of calls stop first, and those of timers last.
 */
final class Window<R extends Row> {
  private static final int MODEST_SHARE = 96;
  private static final int DISTANT_SHARE = 16;

  /** The loop takes a page in at once. */
  static final long PAGE_BYTES_MAX = 512 << 10;

  private final ObjectHost host;
  private final TreeMap<Key, R> rows = new TreeMap<>();
  private final Set<Overflow> overflows = new LinkedHashSet<>();
  private final Key end;
  private final long bytesMax;
  private final double growsBelow;
  private long bytes;
  private Key horizon;
  private Key neededBelow;
  private Key distantFrom;
  private @Nullable Key firstAside;
  private boolean gainedSinceAside;

  Window(ObjectHost host, Key horizon, Key end, long bytesMax) {
    this.host = host;
    this.horizon = horizon;
    this.end = end;
    this.bytesMax = bytesMax;
    growsBelow = fullnessMaxOf(horizon);
    neededBelow = end;
    distantFrom = end;
  }

  /** Calls and messages stay for as long as an outage lasts, just when most timers come due. */
  private static double fullnessMaxOf(Key row) {

    return row.isIn(Layout.MESSAGES, Layout.MESSAGES.end()) ? 0.75 : 1;
  }

  Key horizon() {
    return horizon;
  }

  void extendTo(Key higher) {
    horizon = higher;
  }

  void lookAhead(Key needed, Key distant) {
    neededBelow = needed;
    distantFrom = distant;
  }

  /** Returns whether a row with this key belongs in memory. */
  boolean covers(Key key) {
    return key.isBelow(horizon);
  }

  /** Returns whether the row was new, and has stayed. */
  boolean add(R row) {
    // Rows that are here may be under way, so a full node stops the growth and evicts no more.
    long bound = Math.max(bytes, bound());
    if (rows.putIfAbsent(row.key(), row) != null) {
      return false;
    }
    account(row.weightBytes());
    while (rows.size() > 1 && ((bytes > bound && canSpareLast()) || keepsTooManyDistant())) {
      horizon = rows.lastKey();
      remove(horizon);
    }
    return !row.isGone();
  }

  /** Takes out a row whose work is done. */
  void finish(Key key) {
    gainedSinceAside |= covers(key) && remove(key);
  }

  /**
   * A window that would want a page without its last row keeps that row, however large. Otherwise
   * it would read the same row for ever, and never be full enough to set the stuck ones aside.
   */
  private boolean canSpareLast() {
    return !isLow(bytes - rows.lastEntry().getValue().weightBytes());
  }

  private boolean isLow(long heldBytes) {
    return heldBytes <= bound() / 2;
  }

  private boolean keepsTooManyDistant() {
    return bytes > bytesMax / DISTANT_SHARE
        && distantFrom.isBelow(horizon)
        && distantFrom.isBelow(rows.lastKey());
  }

  private boolean remove(Key key) {
    R row = rows.remove(key);
    if (row != null) {
      account(-row.weightBytes());
      row.leave();
    }
    return row != null;
  }

  boolean wantsPage() {
    return horizon.isBelow(neededBelow) && isLow(bytes);
  }

  long pageBytes() {
    return Math.min(bound() / 4, PAGE_BYTES_MAX);
  }

  long bound() {
    return host.windowsFullness() < growsBelow ? bytesMax : bytesMax / MODEST_SHARE;
  }

  private void account(long change) {
    bytes += change;
    host.addWindowBytes(change);
  }

  /** Drops the stuck rows if they keep others out of memory, and returns whether it dropped any. */
  boolean setAsideStuck() {
    if (!isClogged()) {
      return false;
    }
    List<R> stuck = rows.values().stream().filter(Row::isStuck).toList();
    for (Row row : stuck) {
      firstAside = firstAside == null ? row.key() : row.key().min(firstAside);
      gainedSinceAside = false;
      remove(row.key());
      row.setAside();
    }
    return !stuck.isEmpty();
  }

  void spill(Key key, Overflow overflow) {
    if (remove(key)) {
      leaveOnDisk(key, overflow);
    }
  }

  void leaveOnDisk(Key key, Overflow overflow) {
    overflow.add(key);
    overflows.add(overflow);
  }

  /** Notes that the overflow's rows below {@code key} are about to come back. */
  void unspillBelow(Key key, Overflow overflow) {
    overflow.dropBelow(key);
    if (overflow.isEmpty()) {
      overflows.remove(overflow);
    }
  }

  int overflowCount() {
    return overflows.size();
  }

  /** Returns whether rows that may be ready are kept out of memory, for want of room. */
  boolean isClogged() {
    return keepsWorkOut() && !wantsPage();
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
    return horizon.isBelow(neededBelow)
        && (rows.isEmpty() || !rows.lastEntry().getValue().isEarly());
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
    for (Overflow overflow : overflows) {
      bound = bound.min(overflow.from());
    }
    return firstAside == null ? bound : bound.min(firstAside);
  }

  boolean holdsEverything() {
    return horizon.equals(end) && firstAside == null && overflows.isEmpty();
  }

  int size() {
    return rows.size();
  }

  Collection<R> between(Key from, Key to) {
    return rows.subMap(from, to).values();
  }
}
