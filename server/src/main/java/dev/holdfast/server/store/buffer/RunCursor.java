package dev.holdfast.server.store.buffer;

import static dev.holdfast.server.store.buffer.SortedRun.OFFSET_BITS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Steps through the rows of a {@link SortedRun} without putting their keys together. It knows only
 * how much of the present key agrees with a <em>base</em>, which is a key that is not above it, and
 * the rest of the key is always in the row itself.
 */
final class RunCursor {
  /** The {@link #common} of a cursor that has no more rows. */
  static final int EXHAUSTED = -1;

  private static final byte[] NO_PAGE = {};

  /** How many runs are newer than this one. */
  final int age;

  /** The length of the prefix that the present key has in common with the base. */
  int common = EXHAUSTED;

  private final SortedRun run;
  private int pageIndex;
  private byte[] page = NO_PAGE;
  private int offset;

  /** Where the key would start in the page if its omitted prefix were there. */
  private int keyStart;

  private int omitted;
  private int keyLength;
  private int valueLength;

  /** Begins at the first row whose key is at least {@code from}, with that as the base. */
  RunCursor(SortedRun run, int age, byte[] from) {
    this.run = run;
    this.age = age;
    if (run.rows() > 0) {
      seek(from);
    }
  }

  RunCursor(RunCursor other) {
    run = other.run;
    age = other.age;
    common = other.common;
    pageIndex = other.pageIndex;
    page = other.page;
    offset = other.offset;
    keyStart = other.keyStart;
    omitted = other.omitted;
    keyLength = other.keyLength;
    valueLength = other.valueLength;
  }

  /** Returns whether the present key is the base, which has this length. */
  boolean isAtBase(int baseLength) {
    return common == baseLength && keyLength == baseLength;
  }

  /** Returns a copy of the value, or null for a tombstone. */
  byte @Nullable [] value() {
    return valueLength == Row.TOMBSTONE
        ? null
        : Arrays.copyOfRange(page, keyStart + keyLength, offset);
  }

  /** Makes {@code base} the present row. */
  void copyTo(Row base) {
    base.setKey(common, page, keyStart + common, keyLength - common);
    base.setValue(page, keyStart + keyLength, valueLength);
  }

  /** Moves to the next row. The key of {@code base} must be the present one. */
  void advance(Row base) {
    if (!readNext()) {
      common = EXHAUSTED;
    } else {
      common = omitted > 0 ? omitted : commonWith(base.key, base.keyLength);
    }
  }

  /**
   * Returns whether this cursor's row comes before that of another with the same base. The winner's
   * key becomes the loser's base. Bytes are read only if both are equally far from the base.
   */
  boolean beats(RunCursor other) {
    if (common != other.common || common == EXHAUSTED) {
      return common > other.common;
    }
    int end = Math.min(keyLength, other.keyLength);
    int at = common;
    while (at < end && keyByte(at) == other.keyByte(at)) {
      at++;
    }
    int order = at < end ? keyByte(at) - other.keyByte(at) : keyLength - other.keyLength;
    boolean wins = order < 0 || (order == 0 && age < other.age);
    (wins ? other : this).common = at;
    return wins;
  }

  private void seek(byte[] key) {
    int low = 0;
    int high = run.restarts().length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      restartAt(middle);
      if (Arrays.compareUnsigned(page, keyStart, keyStart + keyLength, key, 0, key.length) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    restartAt(low);
    common = 0;
    do {
      // A key that repeats the byte at which the one before fell short of the target does so too.
      if (omitted <= common) {
        common = commonWith(key, key.length);
        if (common == key.length
            || (common < keyLength && keyByte(common) > Byte.toUnsignedInt(key[common]))) {
          return;
        }
      }
    } while (readNext());
    common = EXHAUSTED;
  }

  /** {@code key} must begin with the prefix that the present row omits. */
  private int commonWith(byte[] key, int length) {
    int differs =
        Arrays.mismatch(page, keyStart + omitted, keyStart + keyLength, key, omitted, length);
    return differs < 0 ? length : omitted + differs;
  }

  private int keyByte(int at) {
    return page[keyStart + at] & 0xFF;
  }

  private void restartAt(int restart) {
    int point = run.restarts()[restart];
    pageIndex = point >>> OFFSET_BITS;
    page = run.pages()[pageIndex];
    offset = point & ((1 << OFFSET_BITS) - 1);
    readRow();
  }

  private boolean readNext() {
    if (offset == page.length) {
      if (pageIndex + 1 == run.pages().length) {
        return false;
      }
      page = run.pages()[++pageIndex];
      offset = 0;
    }
    readRow();
    return true;
  }

  private void readRow() {
    omitted = readVarint();
    keyLength = omitted + readVarint();
    valueLength = readVarint() - 1;
    keyStart = offset - omitted;
    offset = keyStart + keyLength + Math.max(0, valueLength);
  }

  private int readVarint() {
    int next = page[offset++];
    int value = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      next = page[offset++];
      value |= (next & 0x7F) << shift;
    }
    return value;
  }
}
