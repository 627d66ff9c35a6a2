package dev.holdfast.runtime.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a table's evicted rows are being read close together, and has their neighbours
 * scanned. A backlog's answers come only roughly in order, so {@link ReadAhead} never starts for
 * them, and each would seek the store.
 *
 * <p>A block is the keys that differ only in their last byte, or in their last two decimal digits.
 */
final class ReadAround {
  /** These cost half of what a full block's scan does, which bounds the loss if none is used. */
  private static final int READS_UNTIL_SCAN = 12;

  private static final int GOLDEN_RATIO = 0x9E3779B9;
  private static final int PLACE_BITS = 5;
  private static final int BLOCKS = 1 << PLACE_BITS;
  private static final int BLOCK_ROWS = 256;

  private final int[] hashes = new int[BLOCKS];
  private final int[] reads = new int[BLOCKS];

  /** The store has had to be asked for a row. Returns what to scan, if anything. */
  ReadAhead.@Nullable Window afterRead(Key key) {
    byte[] bytes = key.bytes();
    boolean isDecimal =
        bytes.length > 2 && isDigit(bytes[bytes.length - 1]) && isDigit(bytes[bytes.length - 2]);
    byte[] block = Arrays.copyOf(bytes, bytes.length - (isDecimal ? 2 : 1));
    int hash = Arrays.hashCode(block);
    int place = (hash * GOLDEN_RATIO) >>> (Integer.SIZE - PLACE_BITS);
    reads[place] = hashes[place] == hash ? reads[place] + 1 : 1;
    hashes[place] = hash;
    if (reads[place] != READS_UNTIL_SCAN || block.length == 0) {
      return null;
    }
    var prefix = new Key(block);
    return isDecimal
        ? new ReadAhead.Window(prefix.text("00"), prefix.text("99").end(), BLOCK_ROWS)
        : new ReadAhead.Window(prefix, prefix.end(), BLOCK_ROWS);
  }

  private static boolean isDigit(byte it) {
    return it >= '0' && it <= '9';
  }
}
