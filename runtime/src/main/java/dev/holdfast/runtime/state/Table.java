package dev.holdfast.runtime.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows under one prefix that an object has in memory, as a list of {@linkplain Page pages}. As
 * there, a change that a read makes takes effect by plain assignments.
 *
 * <p>Where a method takes {@code applied}, the store has every row whose stamp is below that.
 */
final class Table {
  /** Stands for the value of a key that has no row here. Compare it by identity. */
  static final byte[] UNKNOWN = {};

  final Key prefix;
  final Key end;

  /** How many keys were looked for that had no row here, and turned out to be absent. */
  long misses;

  /** Whether a row with a value has ever been left to the store. */
  boolean hasEvicted;

  @Nullable TableFilter filter;

  /** In order, and never none. The first also takes the keys below its own least. */
  private Page[] pages;

  /** The {@linkplain Stem head} of each page's least key, so that a search visits only one page. */
  private long[] heads = new long[1];

  private Stem stem;
  private int pageCount = 1;
  private long weightBytes;
  private int nextToEvict;
  private int nextToClean;

  Table(Key prefix) {
    this.prefix = prefix;
    end = prefix.end();
    stem = Stem.of(prefix);
    pages = new Page[] {new Page(prefix, stem, 1, 0)};
    weightBytes = pages[0].weightBytes();
  }

  long weightBytes() {
    return weightBytes;
  }

  int pageCount() {
    return pageCount;
  }

  /** Returns a key's value, null if it is absent, or {@link #UNKNOWN}. */
  byte @Nullable [] get(Key key) {
    Page page = pages[pageOf(key)];
    int row = page.find(key);
    page.wasRead = true;
    return row < 0 ? UNKNOWN : page.value(row);
  }

  /**
   * Sets a row, and returns its stamp. That is {@code stamp}, unless the row has one of the same
   * section already.
   */
  long put(Key key, byte @Nullable [] value, long stamp, long applied) {
    int index = pageOf(key);
    Page page = pages[index];
    int row = page.find(key);
    if (row >= 0 && stamp == Section.STORED) {
      return page.stamp(row);
    }
    if (row < 0 && page.count() == Page.ROWS_MAX) {
      split(index, key, ~row);
      clean(applied);
      return put(key, value, stamp, applied);
    }
    long before = page.weightBytes();
    long kept = row >= 0 && Section.isSame(page.stamp(row), stamp) ? page.stamp(row) : stamp;
    if (row < 0) {
      page.insert(~row, key, value, kept);
    } else {
      page.replace(row, key, value, kept);
    }
    weightBytes += page.weightBytes() - before;
    if (row >= 0 && !page.hasValues() && pageCount > 1) {
      clean(applied);
    }
    return kept;
  }

  /** Keeps what the store has given, unless there is a row already, which may be newer. */
  void cache(Key key, byte @Nullable [] value) {
    // No row is cleaned away here, since the next to be cached may be one that it hides.
    var _ = put(key, value, Section.STORED, Section.STORED);
  }

  /** Adds the values from {@code from} up to but not {@code to}, until {@code into} is full. */
  void scan(Key from, Key to, Rows into) {
    Key start = from.max(prefix);
    int index = pageOf(start);
    int found = pages[index].find(start);
    boolean isBounded = to.isBelow(end);
    for (int first = found < 0 ? ~found : found; ; first = 0) {
      Page page = pages[index++];
      page.wasRead = page.hasValues();
      for (int row = first; page.hasValues() && row < page.count(); row++) {
        byte[] value = page.value(row);
        if (value != null) {
          Key key = page.key(row);
          if ((isBounded && !key.isBelow(to)) || !into.add(key, value)) {
            return;
          }
        }
      }
      if (index == pageCount || (isBounded && !pages[index].low.isBelow(to))) {
        return;
      }
    }
  }

  /** Drops every row from {@code from} up to but not {@code to}. */
  void clear(Key from, Key to) {
    if (prefix.isIn(from, to) && !to.isBelow(end)) {
      pages = new Page[] {new Page(prefix, stem, 1, 0)};
      pageCount = 1;
      weightBytes = pages[0].weightBytes();
      return;
    }
    for (int index = pageCount - 1; index >= 0; index--) {
      Page page = pages[index];
      replace(index, page.copy(page.low, 1, row -> !page.key(row).isIn(from, to)));
    }
  }

  /** Goes on round the pages. Returns the next to be evicted, or -1 if that is spared this time. */
  int nextToEvict() {
    int index = nextToEvict < pageCount ? nextToEvict : 0;
    boolean isSpared = pages[index].wasRead;
    pages[index].wasRead = false;
    nextToEvict = index + 1;
    return isSpared ? -1 : index;
  }

  /** Returns the page that a key belongs in if that is full, or else -1. */
  int fullPageOf(Key key) {
    int index = pageOf(key);
    return pages[index].count() == Page.ROWS_MAX ? index : -1;
  }

  /**
   * Returns the keys of the values that {@link #evict} would leave to the store: all of them, or
   * only the first and the last.
   */
  List<Key> evictable(int index, long applied, boolean all) {
    Page page = pages[index];
    var keys = new ArrayList<Key>(all ? page.count() : 2);
    int skipped = -1;
    for (int row = 0; row < page.count(); row++) {
      if (page.stamp(row) < applied && page.hasValue(row)) {
        if (all || keys.isEmpty()) {
          keys.add(page.key(row));
        } else {
          skipped = row;
        }
      }
    }
    if (skipped >= 0) {
      keys.add(page.key(skipped));
    }
    return keys;
  }

  /** Drops those of a page's rows that the store has. */
  void evict(int index, long applied) {
    Page page = pages[index];
    for (int first = 0; first < page.count(); first++) {
      if (page.stamp(first) < applied) {
        replace(index, page.copy(page.low, 1, row -> page.stamp(row) >= applied));
        return;
      }
    }
  }

  /**
   * Looks at a few pages for each that is added or emptied, so that deletions leave no trail. A
   * queue's are at the front, where each of its scans would step over them.
   */
  private void clean(long applied) {
    for (int i = 0; i < 2; i++) {
      evictIfEmptied(0, applied);
      nextToClean = nextToClean < pageCount ? nextToClean : 0;
      evictIfEmptied(nextToClean++, applied);
    }
  }

  private void evictIfEmptied(int index, long applied) {
    if (!pages[index].hasValues()) {
      evict(index, applied);
    }
  }

  private int pageOf(Key key) {
    long head = pageCount == 1 ? 0 : stem.headOf(key);
    int first = 0;
    int last = pageCount - 1;
    // The newest rows are the busiest, and most tables grow at their end.
    for (int index = last; first < last; index = (first + last + 1) >>> 1) {
      if (head == heads[index] ? key.isBelow(pages[index].low) : head < heads[index]) {
        last = index - 1;
      } else {
        first = index;
      }
    }
    return first;
  }

  /** Makes room for a key that belongs at {@code row} of a full page. */
  private void split(int index, Key key, int row) {
    Page page = pages[index];
    int half = Page.ROWS_MAX / 2;
    boolean isAppend = row == Page.ROWS_MAX && index == pageCount - 1;
    Page lower = isAppend ? page : page.copy(page.low, 2, it -> it < half);
    Page upper = isAppend ? page.next(key) : page.copy(page.key(half), 2, it -> it >= half);
    if (pageCount == pages.length) {
      heads = Arrays.copyOf(heads, 2 * pageCount);
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    weightBytes += lower.weightBytes() + upper.weightBytes() - page.weightBytes();
    long upperHead = stem.headOf(upper.low);
    System.arraycopy(pages, index, pages, index + 1, pageCount - index);
    for (int i = pageCount; i > index; i--) {
      heads[i] = heads[i - 1];
    }
    heads[index + 1] = upperHead;
    pages[index] = lower;
    pages[index + 1] = upper;
    pageCount++;
    fitStem();
  }

  private void fitStem() {
    Stem fitting = stem.between(pages[1].low, pages[pageCount - 1].low);
    if (!fitting.equals(stem)) {
      var fitted = new long[heads.length];
      for (int index = 1; index < pageCount; index++) {
        fitted[index] = fitting.headOf(pages[index].low);
      }
      heads = fitted;
      stem = fitting;
    }
  }

  /** Replaces a page with one that has fewer of its rows, or removes it if that has none. */
  private void replace(int index, Page fewer) {
    boolean stays = fewer.count() > 0 || pageCount == 1;
    weightBytes += (stays ? fewer.weightBytes() : 0) - pages[index].weightBytes();
    if (stays) {
      pages[index] = fewer;
      return;
    }
    System.arraycopy(pages, index + 1, pages, index, pageCount - index - 1);
    for (int i = index + 1; i < pageCount; i++) {
      heads[i - 1] = heads[i];
    }
    pages[--pageCount] = fewer;
    nextToEvict -= index < nextToEvict ? 1 : 0;
    nextToClean -= index < nextToClean ? 1 : 0;
  }
}
