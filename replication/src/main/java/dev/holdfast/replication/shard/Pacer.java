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
 *
 * <p>A newcomer takes nothing while it installs. The shard then gets a <em>ration</em>: the memory
 * that its entries may fill, spread over the whole wait.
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

  /** What has yet to be taken off the ration, for a window that the shard could write at once. */
  private long advanceBytes;

  /**
   * @param rationsAtOnce whether the wait may be too long for the shard to get by on a window
   */
  Pacer(ShardLog log, Settings settings, boolean rationsAtOnce) {
    this.log = log;
    this.settings = settings;
    allowanceBytes = settings.windowBytes();
    advanceBytes = rationsAtOnce ? 0 : allowanceBytes;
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

  /** Lets the shard write one tick's part of {@code bytes}, which must last {@code nanos}. */
  void ration(long bytes, long nanos) {
    long partBytes = Math.ceilDiv(bytes * Settings.TICK_NANOS, nanos);
    if (advanceBytes > 0) {
      advanceBytes -= partBytes;
    } else {
      allowanceBytes =
          Math.min(allowanceBytes + partBytes, Math.min(bytes, settings.windowBytes()));
    }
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
