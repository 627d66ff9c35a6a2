package dev.holdfast.runtime.state;

import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Notices when an object reads neighbouring keys from the store one by one, so that a scan can
 * fetch the rest. Timers that expire together and answers that come late do that, since their rows
 * were written together and have left the cache since. A row costs a scan about a tenth of a single
 * read.
 *
 * <p>Keys are neighbours if they are in one <em>block</em>: they differ only in their last byte, or
 * in their last two decimal digits. Scans are paid for with credit that reads earn, so an object
 * that reads at random loses little by them.
 */
final class ReadAhead {
  /** An object that has read fewer rows than this is not worth the memory for its blocks. */
  private static final int READS_UNTIL_BUSY = 64;

  private static final int SLOTS = 1024;
  private static final int READS_UNTIL_SCAN = 3;
  private static final int KEY_BYTES_MIN = 5;
  private static final int BLOCK_ROWS_MAX = 256;
  private static final int BLOCK_BYTES_MAX = 64 << 10;

  // Credit is counted in rows.
  private static final int CREDIT_PER_READ = 2;
  private static final int CREDIT_PER_SCAN = 32;
  private static final int CREDIT_MAX = 1 << 14;

  private int storeReads;
  private long credit;

  /** The latest block to be read in each slot, by its hash, and how often it has been. */
  private int[] blocks = {};

  private int[] reads = {};

  /** Notes a read of any key, from memory or not. */
  void onRead() {
    credit += CREDIT_PER_READ;
  }

  /** Notes that a key had to be read from the store, and returns its block if that is now due. */
  List<Map.Entry<Key, byte[]>> after(Key key, ObjectStore store, KeyHash hash) {
    if (key.length() < KEY_BYTES_MIN || !isBusy()) {
      return List.of();
    }
    Key block = blockOf(key);
    return count((int) hash.of(block)) == READS_UNTIL_SCAN && credit > 0
        ? scan(block, store)
        : List.of();
  }

  long weightBytes() {
    return 2L * Integer.BYTES * blocks.length;
  }

  private boolean isBusy() {
    if (blocks.length == 0 && ++storeReads == READS_UNTIL_BUSY) {
      blocks = new int[SLOTS];
      reads = new int[SLOTS];
    }
    return blocks.length > 0;
  }

  private int count(int block) {
    int slot = block & (SLOTS - 1);
    reads[slot] = blocks[slot] == block ? reads[slot] + 1 : 1;
    blocks[slot] = block;
    return reads[slot];
  }

  private List<Map.Entry<Key, byte[]>> scan(Key block, ObjectStore store) {
    var rows = new Rows(BLOCK_ROWS_MAX);
    store.scan(
        block,
        block.end(),
        (key, value) -> {
          rows.add(key, value);
          return !rows.isFull() && rows.bytes() < BLOCK_BYTES_MAX;
        });
    credit = Math.min(credit, CREDIT_MAX) - CREDIT_PER_SCAN - rows.list().size();
    return rows.list();
  }

  private static Key blockOf(Key key) {
    byte[] bytes = key.bytes();
    boolean isDecimal = isDigit(bytes[bytes.length - 1]) && isDigit(bytes[bytes.length - 2]);
    return new Key(Arrays.copyOf(bytes, bytes.length - (isDecimal ? 2 : 1)));
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
