package dev.holdfast.runtime.forward;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * Orders the messages of one sender. The numbers that one receiver sees have gaps, and they keep
 * rising even if the sender's data goes back in time, because its shard's epoch never does.
 *
 * @param tenure the ordinal of the tenure in which the message was made
 * @param count how many messages the sender's shard had made in that tenure, this one included
 */
public record MessageNumber(long tenure, long count) implements Comparable<MessageNumber> {
  /** Is below the number of every message. */
  public static final MessageNumber NONE = new MessageNumber(0, 0);

  /** Reads what {@link #write} wrote. */
  public static MessageNumber read(Decoder in) {
    return new MessageNumber(in.number(), in.number());
  }

  /** Writes what {@link #read} reads, and returns {@code out}. */
  public Encoder write(Encoder out) {
    return out.number(tenure).number(count);
  }

  /** Returns whether this number is higher than {@code other}. */
  public boolean isAfter(MessageNumber other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(MessageNumber other) {
    int order = Long.compare(tenure, other.tenure);
    return order != 0 ? order : Long.compare(count, other.count);
  }
}
