package dev.holdfast.runtime.backup.read;

import dev.holdfast.replication.log.ChangeReader;
import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.state.Origin;
import java.util.Arrays;

/**
 * Follows a shard's entries through a restore. Nodes of format 11 and before uploaded the loaded
 * rows as entries, with the old cluster's bookkeeping among them. An entry that begins with the old
 * clock looks dated, and one that begins with the old ledger may have been left out.
 */
final class Loading {
  private static final byte[] FIRST_ENTRY = Origin.deletingAll().toBytes();

  private long position;
  private boolean isUnderWay;
  private boolean hasHole;

  /** Takes the next entry that was uploaded, and returns whether it has a restore's rows. */
  boolean has(long at, byte[] entry, LogName file) throws DamagedFileException {
    hasHole |= at != position + 1;
    position = at;
    if (Arrays.equals(entry, FIRST_ENTRY)) {
      isUnderWay = true;
      hasHole = false;
    } else if (isUnderWay && deletesRange(entry)) {
      isUnderWay = false;
      if (hasHole) {
        throw new DamagedFileException(
            file.toString(), "ends a restore, of whose rows some were never uploaded");
      }
    }
    return isUnderWay;
  }

  private static boolean deletesRange(byte[] entry) {
    var first = new ChangeReader(entry);
    return first.next() && first.isDeleteRange();
  }
}
