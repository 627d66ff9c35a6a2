package dev.holdfast.larkfield;

import dev.holdfast.api.Feed;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The live seat map, as each node with watchers keeps and encodes it. Numbers are LEB128 varints.
 *
 * <pre>
 * 0 version entries        the whole map; seats not listed are free
 * 1 version packed-bytes   the whole map, as a SeatMap packs it
 * 2 from version entries   every seat touched after from, even if it changed back
 * </pre>
 *
 * <p>Entries go by ascending seat. Each is {@code (gap << 2) | state}, where the gap is the number
 * of seats skipped since the entry before.
 */
final class SeatFeed implements Feed.Copy<SeatFeed.Change> {
  static final Feed<byte[], Change> FEED =
      Feed.binary("seats", byte[].class, Change.class, SeatFeed::new);

  private static final int LISTED = 0;
  private static final int PACKED = 1;
  private static final int TOUCHED = 2;

  /** Some seats have a new state. */
  record Change(int[] seats, int stateBits) {
    static Change of(int[] seats, SeatState state) {
      return new Change(seats, state.bits());
    }
  }

  private final SeatMap map;

  /** A bit for each seat, which puts a message's seats in order: there are too many to sort. */
  private final long[] touched;

  /** So that a short message need not look through all the seats of a large show. */
  private final BitSet touchedWords = new BitSet();

  SeatFeed(byte[] packed) {
    map = new SeatMap(packed);
    touched = new long[Math.ceilDiv(packed.length * SeatMap.SEATS_PER_BYTE, Long.SIZE)];
  }

  @Override
  public void apply(Change change) {
    for (int seat : change.seats()) {
      map.set(seat, SeatState.ofBits(change.stateBits()));
    }
  }

  @Override
  public byte[] encodeWhole(long version) {
    // A listed seat takes one or two bytes, and a packed one a quarter.
    boolean fewAreTaken = map.held() + map.sold() < map.sizeInBytes() / 2;
    return fewAreTaken
        ? listTaken(version)
        : new Message(PACKED).number(version).followedBy(map.bytes());
  }

  @Override
  public byte[] encodeChanges(long from, long version, List<Change> changes) {
    changes.forEach(this::touch);
    var message = new Message(TOUCHED).number(from).number(version);
    touchedWords.stream().forEach(word -> moveTouched(word, message));
    touchedWords.clear();
    return message.followedBy();
  }

  private void touch(Change change) {
    for (int seat : change.seats()) {
      touched[seat / Long.SIZE] |= 1L << seat;
      touchedWords.set(seat / Long.SIZE);
    }
  }

  private void moveTouched(int word, Message message) {
    for (long left = touched[word]; left != 0; left &= left - 1) {
      int seat = word * Long.SIZE + Long.numberOfTrailingZeros(left);
      message.entry(seat, map.get(seat).bits());
    }
    touched[word] = 0;
  }

  private byte[] listTaken(long version) {
    var message = new Message(LISTED).number(version);
    BitSet bits = map.bits();
    for (int bit = bits.nextSetBit(0); bit >= 0; bit = bits.nextSetBit(bit + 1)) {
      message.entry(bit / 2, 1 << (bit % 2));
    }
    return message.followedBy();
  }

  private static final class Message {
    private static final int NUMBER_BYTES_MAX = 10;

    private byte[] bytes = new byte[256];
    private int size;
    private int lastSeat = -1;

    Message(int kind) {
      bytes[size++] = (byte) kind;
    }

    /** Seats must ascend. */
    void entry(int seat, int stateBits) {
      number((long) (seat - lastSeat - 1) << 2 | stateBits);
      lastSeat = seat;
    }

    Message number(long value) {
      if (size + NUMBER_BYTES_MAX > bytes.length) {
        bytes = Arrays.copyOf(bytes, bytes.length * 4);
      }
      long rest = value;
      for (; rest >= 0x80; rest >>>= 7) {
        bytes[size++] = (byte) (rest | 0x80);
      }
      bytes[size++] = (byte) rest;
      return this;
    }

    byte[] followedBy(byte... tail) {
      byte[] whole = Arrays.copyOf(bytes, size + tail.length);
      System.arraycopy(tail, 0, whole, size, tail.length);
      return whole;
    }
  }
}
