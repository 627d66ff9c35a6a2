package dev.holdfast.replication.log;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;

/**
 * One batch of an object's turns, in a shard's log.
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

  /** What {@code entries} take as a list, with some {@code numbers} beside them. */
  public static int encodedBytes(List<Entry> entries, long... numbers) {
    int bytes = Encoder.sizeOf(entries.size());
    for (long number : numbers) {
      bytes += Encoder.sizeOf(number);
    }
    for (Entry entry : entries) {
      int length = entry.changes.length;
      bytes += Encoder.sizeOf(entry.epoch) + Encoder.sizeOf(length) + length;
    }
    return bytes;
  }

  /** What the entry counts for against any bound: about the memory that it takes. */
  public int weight() {
    return changes.length + OVERHEAD_BYTES;
  }
}
