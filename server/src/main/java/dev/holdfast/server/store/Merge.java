package dev.holdfast.server.store;

import dev.holdfast.replication.port.StoreReader.Cursor;
import dev.holdfast.server.store.Selection.Range;
import java.util.List;

/** Passes on the keys that it is given, in order, as some later writes have left them. */
final class Merge implements Cursor {
  private final Pages pages;
  private final int[] writes;
  private final List<Range> deleted;
  private final Cursor cursor;
  private int next;

  Merge(Selection later, Cursor cursor) {
    pages = later.pages();
    writes = later.writes();
    deleted = later.deleted();
    this.cursor = cursor;
  }

  @Override
  public boolean visit(byte[] key, byte[] value) {
    while (next < writes.length) {
      int order = pages.compareKey(writes[next], key);
      if (order > 0) {
        break;
      }
      boolean more = passOnNext();
      if (order == 0 || !more) {
        return more;
      }
    }
    return Range.anyHas(deleted, key) || cursor.visit(key, value);
  }

  /** Passes on the writes that are past the last key given, and returns whether more are wanted. */
  boolean finish() {
    while (next < writes.length) {
      if (!passOnNext()) {
        return false;
      }
    }
    return true;
  }

  private boolean passOnNext() {
    int write = writes[next++];
    byte[] value = pages.value(write);
    return value == null || cursor.visit(pages.key(write), value);
  }
}
