package dev.holdfast.replication.shard;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.copy.Copy;
import dev.holdfast.replication.log.ShardLog;

/**
 * Slows a shard's writes for a newcomer that could not be filled otherwise. To pin its entries is
 * not enough, since writes would take all the room that it makes, and no part would carry keys.
 *
 * <p>Once engaged, it lets the shard write a third of what the newcomer takes. The entries that
 * have piled up then dwindle, and after that the keys go twice as fast as the shard can grow.
 */
final class Pacer {
  private static final int TAKEN_PER_WRITTEN = 3;

  private final ShardLog log;
  private final Settings settings;

  private long end;
  private long taken;
  private boolean engaged;

  /** How much more the shard has lately written than the newcomer was sent of its keys. */
  private long leadBytes;

  private long allowanceBytes;

  Pacer(ShardLog log, Settings settings) {
    this.log = log;
    this.settings = settings;
    allowanceBytes = settings.windowBytes();
    skipTo(log.end());
  }

  void engage() {
    engaged = true;
  }

  boolean isEngaged() {
    return engaged;
  }

  /** The newcomer has the entries through {@code position}, and {@code keyBytes} more of keys. */
  void advanceTo(long position, long keyBytes) {
    long writtenBytes = log.weight(end, log.end());
    if (engaged) {
      long earnedBytes = Math.ceilDiv(log.weight(taken, position) + keyBytes, TAKEN_PER_WRITTEN);
      allowanceBytes =
          Math.min(allowanceBytes - writtenBytes + earnedBytes, settings.windowBytes());
    } else {
      leadBytes = Math.max(0, leadBytes + writtenBytes - keyBytes);
      engaged = leadBytes > settings.retainedBytesMax() + SnapshotSender.pipelineBytes(settings);
    }
    skipTo(position);
  }

  /** As {@link #advanceTo}, for a time that says nothing of the newcomer's pace. */
  void skipTo(long position) {
    end = log.end();
    taken = position;
  }

  /** How much more the shard may write for now. */
  long writableBytes() {
    return engaged ? allowanceBytes : Copy.NO_LIMIT;
  }
}
