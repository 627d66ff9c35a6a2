package dev.holdfast.runtime.work.timer;

import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.QueueSet;
import dev.holdfast.runtime.state.Key;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether any timer is filed under a call. A backlog's calls end roughly in order, so this
 * reads their timers' keys a page at a time. Each answer would otherwise seek the store, only to
 * find that its handler has cancelled the one timer that there was.
 *
 * <p>A page may list rows that have gone, but never lacks one: that timer would not fire.
 */
final class BlockingCalls {
  private static final int CALLS_PER_PAGE = 256;
  private static final int PAGE_BYTES_MAX = 16 << 10;
  private static final int PAGES = 64;

  /** Calls that end in no order would each read a page in vain. */
  private static final int SEEKS_UNTIL_READ = 4;

  private final QueueSet queueSet;
  private final Index byCall;
  private @Nullable Page @Nullable [] pages;

  private static final class Page {
    final ItemNumber first;
    int seeks;

    /** In order. Null until it is read, and for good if it has too many. */
    @Nullable List<Key> keys;

    Page(ItemNumber first) {
      this.first = first;
    }
  }

  BlockingCalls(QueueSet queueSet, Index byCall) {
    this.queueSet = queueSet;
    this.byCall = byCall;
  }

  /** Must hear of every timer that is filed under a call. */
  void onFiledUnder(ItemNumber call) {
    if (pages != null) {
      pages[placeOf(call)] = null;
    }
  }

  boolean contain(ItemNumber call) {
    Key prefix = call.toKey();
    List<Key> keys = keysAround(call);
    if (keys == null) {
      return !byCall.scan(prefix, prefix.end(), 1).isEmpty();
    }
    for (int i = ~Collections.binarySearch(keys, prefix);
        i < keys.size() && keys.get(i).startsWith(prefix);
        i++) {
      if (byCall.get(keys.get(i)) != null) {
        return true;
      }
    }
    return false;
  }

  private @Nullable List<Key> keysAround(ItemNumber call) {
    if (byCall.size() < CALLS_PER_PAGE) {
      pages = null;
      return null;
    }
    pages = pages == null ? new Page[PAGES] : pages;
    var first = new ItemNumber(call.ownership(), call.count() - call.count() % CALLS_PER_PAGE);
    Page page = pages[placeOf(call)];
    if (page == null || !page.first.equals(first)) {
      page = new Page(first);
      pages[placeOf(call)] = page;
    }
    if (++page.seeks == SEEKS_UNTIL_READ) {
      // Undoing this turn may bring back rows that it has removed.
      queueSet.onUndo(() -> pages = null);
      page.keys = read(first);
    }
    return page.keys;
  }

  private @Nullable List<Key> read(ItemNumber first) {
    Key end = new ItemNumber(first.ownership(), first.count() + CALLS_PER_PAGE).toKey();
    List<Key> keys =
        byCall.scan(first.toKey(), end, 2 * CALLS_PER_PAGE).stream().map(Index.Row::key).toList();
    boolean isWhole = keys.isEmpty() || byCall.scan(keys.getLast().successor(), end, 1).isEmpty();
    return isWhole && keys.stream().mapToInt(Key::length).sum() <= PAGE_BYTES_MAX ? keys : null;
  }

  private static int placeOf(ItemNumber call) {
    return Math.floorMod(call.count() / CALLS_PER_PAGE, PAGES);
  }
}
