package dev.holdfast.runtime.queue;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Key;

/**
 * Names and orders the items of an object's outboxes. The numbers have gaps, and keep rising even
 * if the object's data goes back in time, because its shard's epoch never does.
 *
 * @param ownership the ordinal of the ownership in which the item was made
 * @param count how many items the shard had made in that ownership, this one included
 */
public record ItemNumber(long ownership, long count) implements Comparable<ItemNumber> {
  /** Is below the number of every item. */
  public static final ItemNumber NONE = new ItemNumber(0, 0);

  /** Reads what {@link #toKey} made. */
  public static ItemNumber read(Decoder in) {
    return new ItemNumber(Key.readNumber(in), Key.readNumber(in));
  }

  /** Returns a key that keeps the order of the numbers, and that more can follow. */
  public Key toKey() {
    return Index.START.numbers(ownership, count);
  }

  /** Reads what {@link #encode} wrote. */
  public static ItemNumber decode(Decoder in) {
    return new ItemNumber(in.number(), in.number());
  }

  /** Writes the number as part of a value or a frame, and returns {@code out}. */
  public Encoder encode(Encoder out) {
    return out.number(ownership).number(count);
  }

  /** Returns the lowest number that is higher. */
  public ItemNumber next() {
    return new ItemNumber(ownership, count + 1);
  }

  /** Returns whether this number is higher than {@code other}. */
  public boolean isAfter(ItemNumber other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(ItemNumber other) {
    int order = Long.compare(ownership, other.ownership);
    return order != 0 ? order : Long.compare(count, other.count);
  }
}
