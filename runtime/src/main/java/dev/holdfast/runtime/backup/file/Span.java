package dev.holdfast.runtime.backup.file;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * Some consecutive entries of one shard, in a {@link LogFile}.
 *
 * @param after the span follows on from this position. The entries between that and {@code first}
 *     changed nothing, and were not uploaded.
 */
public record Span(int shard, long timeline, long after, long first, int count) {
  /** Returns the position of its last entry. */
  public long last() {
    return first + count - 1;
  }

  static Span read(Decoder in) {
    int shard = in.count();
    long timeline = in.number();
    long after = in.number();
    return new Span(shard, timeline, after, after + in.number(), in.count());
  }

  void write(Encoder out) {
    out.number(shard).number(timeline).number(after).number(first - after).number(count);
  }
}
