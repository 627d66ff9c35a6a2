package dev.holdfast.replication.log;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * One turn's worth of a shard's log.
 *
 * @param changes encoded {@link Changes}; empty for a barrier
 */
public record Entry(long epoch, byte[] changes) {
  private static final int OVERHEAD_BYTES = 48;

  public static Entry read(Decoder in) {
    return new Entry(in.number(), in.bytes());
  }

  public void write(Encoder out) {
    out.number(epoch).bytes(changes);
  }

  /** What the entry counts for against any bound: about the memory that it takes. */
  public int weight() {
    return changes.length + OVERHEAD_BYTES;
  }
}
