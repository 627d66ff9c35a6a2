package dev.holdfast.replication.shard;

import dev.holdfast.replication.log.Entry;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Rule F1: what a node's disk may take from its peers. Whatever comes in bulk leaves as much room
 * as it takes, so that the small things still fit by which a shard is read and its disk is freed.
 */
final class DiskRoom {
  private static final long LEFT_FREE_BYTES_MAX = 128 << 20;

  /** Half of what a node keeps to stay up. Owners have stopped taking writes by then. */
  private static final long OVERDRAFT_BYTES_MAX = 16 << 20;

  private final LongPredicate hasDiskFor;
  private final BooleanSupplier isOutOfDisk;

  // Of entries, since the disk ran out.
  private long takenBytes;
  private long overdrawnBytes;

  DiskRoom(LongPredicate hasDiskFor, BooleanSupplier isOutOfDisk) {
    this.hasDiskFor = hasDiskFor;
    this.isOutOfDisk = isOutOfDisk;
  }

  boolean hasRoomForPart(long partBytes, long stagedBytes) {
    return hasDiskFor.test(partBytes + Math.min(stagedBytes, LEFT_FREE_BYTES_MAX));
  }

  boolean hasRoomForEntries() {
    if (!isOutOfDisk.getAsBoolean() && hasDiskFor.test(0)) {
      takenBytes = 0;
      overdrawnBytes = 0;
    }
    return hasDiskFor.test(Math.min(takenBytes, LEFT_FREE_BYTES_MAX));
  }

  /**
   * Returns whether entries may be written, and counts them if so.
   *
   * @param areLast whether they bring the copy up to date, so that reads or a barrier may be
   *     waiting
   */
  boolean take(List<Entry> entries, boolean areLast) {
    boolean hasRoom = hasRoomForEntries();
    if (hasRoom && !isOutOfDisk.getAsBoolean()) {
      return true;
    }
    long bytes = entries.stream().mapToLong(entry -> entry.changes().length).sum();
    if (hasRoom || bytes == 0) {
      takenBytes += bytes;
      return true;
    }
    boolean mayOverdraw = areLast && overdrawnBytes + bytes <= OVERDRAFT_BYTES_MAX;
    overdrawnBytes += mayOverdraw ? bytes : 0;
    return mayOverdraw;
  }
}
