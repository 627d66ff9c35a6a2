package dev.holdfast.runtime.message;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ObjectState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The numbers that one sender's messages have skipped at its changes of owner. Such a number is of
 * a turn that was given up. If an accepted loss (D4) revives that turn, its message is no repeat.
 *
 * @param key where the receiver keeps them
 * @param unstored what they are while it keeps none
 */
record Gaps(ObjectState state, Key key, List<Gap> unstored) {
  static final int FIRST_FORMAT = 7;

  /** Beyond so many the oldest are merged, since a message is better parked in vain than lost. */
  static final int COUNT_MAX = 32;

  /**
   * The numbers after {@code after} whose ownership is below {@code before}.
   *
   * @param isMerged whether some of them were accepted after all
   */
  record Gap(ItemNumber after, long before, boolean isMerged) {
    boolean has(ItemNumber number) {
      return number.isAfter(after) && number.ownership() < before;
    }

    static Gap read(Decoder in) {
      return new Gap(ItemNumber.decode(in), in.number(), in.flag());
    }

    void write(Encoder out) {
      after.encode(out).number(before).flag(isMerged);
    }
  }

  /** Notes that {@code next}, of a later ownership, has followed {@code last}. */
  void add(ItemNumber last, ItemNumber next) {
    List<Gap> gaps = read();
    gaps.add(new Gap(last, next.ownership(), false));
    if (gaps.size() > COUNT_MAX) {
      Gap oldest = gaps.removeFirst();
      gaps.set(0, new Gap(oldest.after, gaps.getFirst().before, true));
    }
    write(gaps);
  }

  Optional<Gap> around(ItemNumber number) {
    return read().stream().filter(gap -> gap.has(number)).findFirst();
  }

  /** Takes a number, and those before it in its gap, for accepted. */
  void fillThrough(ItemNumber number) {
    List<Gap> gaps = read();
    gaps.replaceAll(gap -> gap.has(number) ? new Gap(number, gap.before, gap.isMerged) : gap);
    write(gaps);
  }

  private List<Gap> read() {
    byte[] row = state.get(key);
    return new ArrayList<>(row == null ? unstored : new Decoder(row).list(Gap::read));
  }

  private void write(List<Gap> gaps) {
    state.write(key, new Encoder().list(gaps, Gap::write).toBytes());
  }
}
