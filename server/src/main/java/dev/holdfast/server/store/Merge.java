package dev.holdfast.server.store;

import dev.holdfast.replication.port.StoreReader.Cursor;
import dev.holdfast.server.store.Selection.Range;
import java.util.Arrays;

/** Passes on the keys that it is given, in order, as some {@code later} writes have left them. */
record Merge(Selection later, Cursor cursor) implements Cursor {
  @Override
  public boolean visit(byte[] key, byte[] value) {
    for (byte[] next = later.key(); next != null; next = later.key()) {
      int order = Arrays.compareUnsigned(next, key);
      if (order > 0) {
        break;
      }
      boolean more = passOn(next);
      if (order == 0 || !more) {
        return more;
      }
    }
    return Range.anyHas(later.deleted(), key) || cursor.visit(key, value);
  }

  /** Passes on the writes that are past the last key given, and returns whether more are wanted. */
  boolean finish() {
    for (byte[] next = later.key(); next != null; next = later.key()) {
      if (!passOn(next)) {
        return false;
      }
    }
    return true;
  }

  private boolean passOn(byte[] key) {
    int write = later.take();
    byte[] value = write == Pages.NONE ? null : later.pages().value(write);
    return value == null || cursor.visit(key, value);
  }
}
