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

  /** Two such digits number the seats of the largest show. */
  private static final int DIGIT_BITS = 11;

  /** Some seats have a new state. */
  record Change(int[] seats, int stateBits) {
    static Change of(int[] seats, SeatState state) {
      return new Change(seats, state.bits());
    }
  }

  private final SeatMap map;

  SeatFeed(byte[] packed) {
    map = new SeatMap(packed);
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
    int[] entries = new int[changes.stream().mapToInt(change -> change.seats().length).sum()];
    int count = 0;
    for (Change change : changes) {
      for (int seat : change.seats()) {
        entries[count++] = seat << 2 | change.stateBits();
      }
    }
    entries = sortedBySeat(entries);
    var message = new Message(TOUCHED).number(from).number(version);
    for (int i = 0; i < count; i++) {
      int seat = entries[i] >>> 2;
      if (i + 1 == count || entries[i + 1] >>> 2 != seat) {
        message.entry(seat, entries[i] & 0b11);
      }
    }
    return message.followedBy();
  }

  /**
   * A radix sort, which keeps each seat's entries in order. It takes as long as there are entries,
   * however large the show is.
   */
  private int[] sortedBySeat(int[] entries) {
    int[] from = entries;
    int[] to = new int[entries.length];
    int lastSeat = map.sizeInBytes() * SeatMap.SEATS_PER_BYTE - 1;
    for (int shift = 0; lastSeat >> shift > 0; shift += DIGIT_BITS) {
      int[] places = new int[(1 << DIGIT_BITS) + 1];
      for (int entry : from) {
        places[digit(entry, shift) + 1]++;
      }
      for (int digit = 1; digit < places.length; digit++) {
        places[digit] += places[digit - 1];
      }
      for (int entry : from) {
        to[places[digit(entry, shift)]++] = entry;
      }
      int[] sorted = to;
      to = from;
      from = sorted;
    }
    return from;
  }

  private static int digit(int entry, int shift) {
    return (entry >>> 2 >>> shift) & ((1 << DIGIT_BITS) - 1);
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
