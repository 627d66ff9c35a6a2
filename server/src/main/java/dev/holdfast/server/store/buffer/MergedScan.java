package dev.holdfast.server.store.buffer;

import dev.holdfast.replication.port.StoreReader.Cursor;
import org.jspecify.annotations.Nullable;

/** Is given older rows in order, and passes them on as a {@link WriteBuffer} has left them. */
public final class MergedScan implements Cursor {
  private final MergingCursor newer;
  private final Cursor reader;
  private boolean hasNewer;

  MergedScan(MergingCursor newer, Cursor reader) {
    this.newer = newer;
    this.reader = reader;
    hasNewer = newer.next();
  }

  @Override
  public boolean visit(byte[] key, byte[] value) {
    while (hasNewer) {
      int order = newer.row().compareKeyTo(key);
      if (order > 0) {
        break;
      }
      boolean wantsMore = passOnNewer();
      if (order == 0 || !wantsMore) {
        return wantsMore;
      }
    }
    return newer.isInDeletedRange(key) || reader.visit(key, value);
  }

  /** Returns the key that is this many of the buffer's rows ahead, or null if it has fewer. */
  public byte @Nullable [] keyAhead(int rows) {
    if (!hasNewer) {
      return null;
    }
    var ahead = new MergingCursor(newer);
    for (int i = 0; i < rows; i++) {
      if (!ahead.next()) {
        return null;
      }
    }
    return ahead.row().key();
  }

  /**
   * Is told that no more older rows lie below {@code bound}, or none at all if that is null. Passes
   * on the buffer's rows that far, and returns whether the reader wants more.
   */
  public boolean finishBelow(byte @Nullable [] bound) {
    while (hasNewer && (bound == null || newer.row().compareKeyTo(bound) < 0)) {
      if (!passOnNewer()) {
        return false;
      }
    }
    return true;
  }

  private boolean passOnNewer() {
    byte[] value = newer.row().value();
    if (value != null && !reader.visit(newer.row().key(), value)) {
      return false;
    }
    hasNewer = newer.next();
    return true;
  }
}
