package dev.holdfast.replication.log;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;

/**
 * One turn's worth of a shard's log.
 *
 * @param changes encoded {@link Changes}; empty for a barrier
 */
public record Entry(long epoch, byte[] changes) {
  private static final int OVERHEAD_BYTES = 48;
  private static final int HEADER_BYTES_MAX = 128;
  private static final int FRAMING_BYTES_MAX = 14;

  public static Entry read(Decoder in) {
    return new Entry(in.number(), in.bytes());
  }

  public void write(Encoder out) {
    out.number(epoch).bytes(changes);
  }

  /** Room enough to write {@code entries} and a header, so that no buffer has to grow. */
  public static int encodedBytesMax(List<Entry> entries) {
    int bytes = HEADER_BYTES_MAX;
    for (Entry entry : entries) {
      bytes += entry.changes.length + FRAMING_BYTES_MAX;
    }
    return bytes;
  }

  /** What the entry counts for against any bound: about the memory that it takes. */
  public int weight() {
    return changes.length + OVERHEAD_BYTES;
  }
}
