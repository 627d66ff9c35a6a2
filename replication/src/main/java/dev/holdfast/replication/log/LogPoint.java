package dev.holdfast.replication.log;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/** The epoch and position of an entry. Logs are ranked by that of their last one (T3). */
public record LogPoint(long epoch, long position) implements Comparable<LogPoint> {
  /** Where an empty log ends. */
  public static final LogPoint ORIGIN = new LogPoint(0, 0);

  public static LogPoint read(Decoder in) {
    return new LogPoint(in.number(), in.number());
  }

  public void write(Encoder out) {
    out.number(epoch).number(position);
  }

  @Override
  public int compareTo(LogPoint other) {
    int byEpoch = Long.compare(epoch, other.epoch);
    return byEpoch != 0 ? byEpoch : Long.compare(position, other.position);
  }
}
