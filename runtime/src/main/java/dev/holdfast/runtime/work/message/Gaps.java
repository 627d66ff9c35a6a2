package dev.holdfast.runtime.work.message;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ObjectState;
import java.util.Optional;

/**
 * The numbers that one sender's messages have skipped at its changes of owner. Such a number is of
 * a turn that was given up. If an accepted loss (D4) revives that turn, its message is no repeat.
 *
 * <p>Each gap has a row for good. To forget one would lose a revived message, and to merge two
 * would take a late repeat for one.
 *
 * @param prefix where the receiver keeps them
 * @param unstored the one that there is while it keeps none
 */
record Gaps(ObjectState state, Key prefix, Optional<Gap> unstored) {
  static final int FIRST_FORMAT = 7;

  /** The numbers after {@code after} whose ownership is below {@code before}. */
  record Gap(ItemNumber after, long before) {
    boolean has(ItemNumber number) {
      return number.isAfter(after) && number.ownership() < before;
    }
  }

  /** Notes that {@code next}, of a later ownership, has followed {@code last}. */
  void add(ItemNumber last, ItemNumber next) {
    whileNoneIsStored().ifPresent(this::write);
    write(new Gap(last, next.ownership()));
  }

  Optional<Gap> around(ItemNumber number) {
    return firstFrom(prefix.number(number.ownership() + 1))
        .or(this::whileNoneIsStored)
        .filter(gap -> gap.has(number));
  }

  /** Takes a number, and those before it in its gap, for accepted. */
  void fillThrough(ItemNumber number) {
    around(number).ifPresent(gap -> write(new Gap(number, gap.before)));
  }

  private Optional<Gap> whileNoneIsStored() {
    return unstored.filter(_ -> firstFrom(prefix.number(0)).isEmpty());
  }

  private Optional<Gap> firstFrom(Key from) {
    return state.scan(from, prefix.end(), 1).list().stream()
        .findFirst()
        .map(row ->
            new Gap(
                ItemNumber.decode(new Decoder(row.getValue())),
                Key.readNumber(row.getKey().after(prefix))));
  }

  private void write(Gap gap) {
    state.write(prefix.number(gap.before), gap.after.encode(new Encoder()).toBytes());
  }
}
