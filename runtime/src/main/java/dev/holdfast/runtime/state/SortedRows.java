package dev.holdfast.runtime.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A table's rows in the order of their keys, as a list of {@linkplain Page pages}. */
final class SortedRows implements RowSet {
  private static final long[] NO_HEADS = {};
  private static final int RECENT_PAGES = 256;
  private static final int SPARE_BYTES_MAX = 16;

  private final Key prefix;

  /** In order, and never none. The first also takes the keys below its own least. */
  private Page[] pages;

  /** The {@linkplain Stem head} of each page's least key, so that a search visits only one page. */
  private long[] heads = NO_HEADS;

  private Stem stem;
  private int pageCount = 1;
  private long weightBytes;
  private int nextToEvict;
  private int nextToClean;
  private int scatteredPuts;

  /**
   * How much rows have lately grown, as an order does when it is paid. New rows leave room for
   * that, or each page would be repacked. It falls by one with each page.
   */
  private int spareBytes;

  SortedRows(Stem table) {
    prefix = table.shared();
    stem = table;
    pages = new Page[] {new Page(prefix, stem, 1, 0)};
    weightBytes = pages[0].weightBytes();
  }

  @Override
  public long weightBytes() {
    return weightBytes;
  }

  @Override
  public int partCount() {
    return pageCount;
  }

  /** Returns how many rows have been put elsewhere than at the end, since the last scan. */
  int scatteredPuts() {
    return scatteredPuts;
  }

  @Override
  public byte @Nullable [] get(Key key) {
    Page page = pages[pageOf(key)];
    int row = page.find(key);
    page.wasUsed = true;
    return row < 0 ? UNKNOWN : page.value(row);
  }

  @Override
  public void put(Key key, byte @Nullable [] value, long stamp, long applied) {
    int index = pageOf(key);
    Page page = pages[index];
    int row = page.find(key);
    if (row >= 0 && stamp == Section.STORED) {
      return;
    }
    if (row < 0 && page.count() == Page.ROWS_MAX) {
      split(index, key, ~row);
      spareBytes = Math.max(0, spareBytes - 1);
      clean(applied);
      put(key, value, stamp, applied);
      return;
    }
    scatteredPuts += index < pageCount - 1 ? 1 : 0;
    page.wasUsed |= stamp != Section.STORED;
    long before = page.weightBytes();
    if (row < 0) {
      page.insert(~row, key, value, stamp, value == null ? 0 : spareBytes);
    } else {
      int growth = page.growthOf(row, value);
      spareBytes = growth > SPARE_BYTES_MAX ? spareBytes : Math.max(spareBytes, growth);
      page.replace(row, key, value, stamp);
    }
    weightBytes += page.weightBytes() - before;
    if (row >= 0 && !page.hasValues() && pageCount > 1) {
      clean(applied);
    }
  }

  @Override
  public void prefetch(Key[] keys, int count, int[] scratch) {
    for (int i = 0; i < count; i++) {
      scratch[i] = pageOf(keys[i]);
    }
    int touched = 0;
    for (int i = 0; i < count; i++) {
      touched += pages[scratch[i]].touch();
    }
    for (int i = 0; i < count; i++) {
      scratch[i] = touched + pages[scratch[i]].touch(keys[i]);
    }
  }

  /** Adds the values from {@code from} up to but not {@code to}, until {@code into} is full. */
  void scan(Key from, Key to, Rows into) {
    Key start = from.max(prefix);
    int index = pageOf(start);
    int found = pages[index].find(start);
    boolean isBounded = to.startsWith(prefix);
    scatteredPuts = 0;
    for (int first = found < 0 ? ~found : found; ; first = 0) {
      Page page = pages[index++];
      page.wasUsed = page.hasValues();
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

  @Override
  public void copyTo(RowSet other) {
    for (int index = 0; index < pageCount; index++) {
      Page page = pages[index];
      for (int row = 0; row < page.count(); row++) {
        other.put(page.key(row), page.value(row), page.stamp(row), Section.STORED);
      }
    }
  }

  @Override
  public void clear(Key from, Key to) {
    for (int index = pageCount - 1; index >= 0; index--) {
      Page page = pages[index];
      replace(index, page.copy(page.low, 1, row -> !page.key(row).isIn(from, to)));
    }
  }

  @Override
  public int nextToEvict(long applied) {
    int index = nextToEvict < pageCount ? nextToEvict : 0;
    boolean isSpared = pages[index].wasUsed;
    pages[index].wasUsed = false;
    nextToEvict = index + 1;
    return isSpared ? -1 : index;
  }

  @Override
  public boolean isEmpty() {
    return pageCount == 1 && pages[0].count() == 0;
  }

  @Override
  public void addAll(TableFilter filter) {
    for (int index = 0; index < pageCount; index++) {
      addEvictable(index, Long.MAX_VALUE, filter);
    }
  }

  @Override
  public @Nullable Span evictable(int index, long applied) {
    Page page = pages[index];
    int first = -1;
    int last = -1;
    for (int row = 0; row < page.count(); row++) {
      if (page.stamp(row) < applied && page.hasValue(row)) {
        first = first < 0 ? row : first;
        last = row;
      }
    }
    return first < 0 ? null : new Span(page.key(first), page.key(last).successor());
  }

  @Override
  public void addEvictable(int index, long applied, TableFilter filter) {
    Page page = pages[index];
    for (int row = 0; row < page.count(); row++) {
      if (page.stamp(row) < applied && page.hasValue(row)) {
        filter.add(page.key(row));
      }
    }
  }

  @Override
  public void evict(int index, long applied) {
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
    int last = pageCount - 1;
    long head = last == 0 ? 0 : stem.headOf(key);
    // The newest rows are the busiest, and most tables grow at their end.
    if (last == 0 || head > heads[last]) {
      return last;
    }
    int first = last > RECENT_PAGES && head > heads[last - RECENT_PAGES] ? last - RECENT_PAGES : 0;
    // Nobody can predict these comparisons, so they only choose a number, and take no branch.
    for (int left = last - first + 1; left > 1; left -= left >>> 1) {
      int middle = first + (left >>> 1);
      first = heads[middle] < head ? middle : first;
    }
    return first < last && heads[first + 1] == head ? pageAmongEqualHeads(key, head, first) : first;
  }

  private int pageAmongEqualHeads(Key key, long head, int lower) {
    int first = lower;
    int last = pageCount - 1;
    while (first < last) {
      int index = (first + last + 1) >>> 1;
      if (head < heads[index] || key.isBelow(pages[index].low)) {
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
