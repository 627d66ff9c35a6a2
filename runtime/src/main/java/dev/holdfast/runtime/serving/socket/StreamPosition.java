package dev.holdfast.runtime.serving.socket;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.Comparator;

/**
 * The place of a frame among all that owners send to one session.
 *
 * @param stream its number within the owner's epoch
 */
record StreamPosition(long epoch, long stream, long frame) implements Comparable<StreamPosition> {
  /** Stands for no stream at all. */
  static final StreamPosition NONE = new StreamPosition(0, 0, 0);

  private static final Comparator<StreamPosition> ORDER =
      Comparator.comparingLong(StreamPosition::epoch)
          .thenComparingLong(StreamPosition::stream)
          .thenComparingLong(StreamPosition::frame);

  static StreamPosition read(Decoder in) {
    return new StreamPosition(in.number(), in.number(), in.number());
  }

  Encoder write(Encoder out) {
    return out.number(epoch).number(stream).number(frame);
  }

  StreamPosition next() {
    return new StreamPosition(epoch, stream, frame + 1);
  }

  /** Returns a place after all the frames of this stream, and before those of the next. */
  StreamPosition end() {
    return new StreamPosition(epoch, stream, Long.MAX_VALUE);
  }

  @Override
  public int compareTo(StreamPosition other) {
    return ORDER.compare(this, other);
  }
}
