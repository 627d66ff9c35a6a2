package dev.holdfast.replication.cluster;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * Where a takeover left the earlier owners' logs. Whatever they wrote after that point was never
 * committed, and has been discarded for good (D10).
 *
 * @param after the last entry before the barrier
 * @param epoch that of the barrier, which is committed
 */
public record Fork(LogPoint after, long epoch) {
  static Fork read(Decoder in) {
    return new Fork(LogPoint.read(in), in.number());
  }

  void write(Encoder out) {
    after.write(out);
    out.number(epoch);
  }
}
