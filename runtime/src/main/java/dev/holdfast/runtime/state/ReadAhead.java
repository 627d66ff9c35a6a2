package dev.holdfast.runtime.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a table's evicted rows are being read one by one in the order of their keys, as a
 * backlog's are, and has the next ones scanned. A scanned row costs a tenth of one that is read
 * alone, so without this an object that falls behind also becomes slower, and never catches up.
 *
 * <p>As in Linux's page cache, each window must be used before the next is read.
 */
final class ReadAhead {
  /** Random reads ascend so often in a row once in 5,000. */
  private static final int ASCENTS_UNTIL_START = 6;

  /** A window that is not used costs about ten reads, so a new start waits for this many. */
  private static final int READS_UNTIL_START = 64;

  private static final int ROWS_MIN = 16;
  private static final int ROWS_MAX = 256;

  /** A window counts as used once this part of its rows have been read. */
  private static final int USED_PART = 4;

  /** A window's keys differ only in their last bytes: a thousand decimal names, with their end. */
  private static final int VARYING_BYTES_MAX = 4;

  private static final int GETS_UNTIL_FORGOTTEN = 4096;

  private Key lastRead = Layout.END;
  private Key firstAscending = Layout.END;
  private int ascents;
  private int readsUntilStart = READS_UNTIL_START;

  // The last window. Its keys up to the position have been passed.
  private @Nullable Key position;
  private Key start = Layout.END;
  private Key end = Layout.END;
  private int rows;
  private int hitsUntilUsed;
  private int getsLeft;

  /** What to scan. */
  record Window(Key from, Key to, int rows) {}

  /** The store has had to be asked for a row. Returns what to scan, if anything. */
  @Nullable Window afterRead(Key key) {
    ascents = lastRead.isBelow(key) ? ascents + 1 : 0;
    lastRead = key;
    firstAscending = ascents == 0 ? key : firstAscending;
    if (--readsUntilStart > 0 || ascents < ASCENTS_UNTIL_START) {
      return null;
    }
    readsUntilStart = READS_UNTIL_START;
    start = firstAscending;
    return windowFrom(key.successor(), ROWS_MIN);
  }

  /** A row has been found in memory. Returns what to scan, if anything. */
  @Nullable Window afterHit(Key key) {
    if (position == null) {
      return null;
    } else if (!position.isBelow(key) || !key.isBelow(end)) {
      position = --getsLeft > 0 ? position : null;
      return null;
    } else if (--hitsUntilUsed > 0) {
      position = key;
      return null;
    }
    position = null;
    readsUntilStart = ASCENTS_UNTIL_START;
    return windowFrom(end, Math.min(2 * rows, ROWS_MAX));
  }

  /** The last window has been scanned up to {@code reached}, and had so many rows. */
  void onScanned(Key reached, int found) {
    position = found == 0 ? null : start;
    end = reached;
    readsUntilStart = found == 0 ? readsUntilStart : READS_UNTIL_START;
    hitsUntilUsed = Math.ceilDiv(found, USED_PART);
    getsLeft = GETS_UNTIL_FORGOTTEN;
  }

  /**
   * A window keeps to the prefix that the last one's keys had in common. Beyond a backlog's last
   * row, a scan with no end could step over millions of deleted ones.
   */
  private Window windowFrom(Key from, int wanted) {
    int common = Arrays.mismatch(start.bytes(), from.bytes());
    common = Math.min(Math.max(common, lastRead.length() - VARYING_BYTES_MAX), from.length());
    start = from;
    rows = wanted;
    return new Window(
        from, common < 1 ? from : new Key(Arrays.copyOf(from.bytes(), common)).end(), rows);
  }
}
