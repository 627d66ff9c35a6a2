package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * What a message or its receipt carries, so that no moment has an effect without its cause.
 *
 * @param millis the {@link LogClock} of the node that sends it
 * @param unannouncedEpoch that of the sending shard while the backup may not know its owner, or 0
 */
public record Mark(long millis, long unannouncedEpoch) {
  /** A cluster sends marks, and is backed up continuously, only from this format on. */
  public static final int FIRST_FORMAT = 10;

  /** Reads what {@link #write} wrote. */
  public static Mark read(Decoder in) {
    return new Mark(in.number(), in.number());
  }

  /** Writes what {@link #read} reads, and returns {@code out}. */
  public Encoder write(Encoder out) {
    return out.number(millis).number(unannouncedEpoch);
  }
}
