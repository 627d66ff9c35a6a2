package dev.holdfast.larkfield;

import java.util.Arrays;
import java.util.BitSet;

/** The states of a run of seats, in memory: two bits a seat, four seats a byte, lowest first. */
final class SeatMap {
  static final int SEATS_PER_BYTE = 4;

  private final byte[] packed;
  private int held;
  private int sold;

  /** Takes over {@code packed}. */
  SeatMap(byte[] packed) {
    this(packed, true);
  }

  private SeatMap(byte[] packed, boolean counts) {
    this.packed = packed;
    if (counts) {
      count(packed);
    }
  }

  /** Like the constructor, but the counts then say only how much they have changed. */
  static SeatMap uncounted(byte[] packed) {
    return new SeatMap(packed, false);
  }

  SeatState get(int seat) {
    return SeatState.ofBits((packed[seat / SEATS_PER_BYTE] >> shift(seat)) & 0b11);
  }

  void set(int seat, SeatState state) {
    int before = (packed[seat / SEATS_PER_BYTE] >> shift(seat)) & 0b11;
    // With no branch on the old state, the processor fetches the next seats meanwhile.
    held += (state.bits() & 1) - (before & 1);
    sold += (state.bits() >> 1) - (before >> 1);
    int others = packed[seat / SEATS_PER_BYTE] & ~(0b11 << shift(seat));
    packed[seat / SEATS_PER_BYTE] = (byte) (others | (state.bits() << shift(seat)));
  }

  int held() {
    return held;
  }

  int sold() {
    return sold;
  }

  /** Returns the packed bits. A seat that is not free has exactly one of its two set. */
  BitSet bits() {
    return BitSet.valueOf(packed);
  }

  int sizeInBytes() {
    return packed.length;
  }

  /** Copies the packed bytes to {@code offset} in {@code whole}, as far as they fit. */
  void copyTo(byte[] whole, int offset) {
    System.arraycopy(packed, 0, whole, offset, Math.min(packed.length, whole.length - offset));
  }

  byte[] bytes() {
    return packed.clone();
  }

  byte[] bytes(int offset, int length) {
    return Arrays.copyOfRange(packed, offset, offset + length);
  }

  /** Puts packed bytes at {@code offset}, where all seats are free so far. */
  void fill(int offset, byte[] run) {
    System.arraycopy(run, 0, packed, offset, run.length);
    count(run);
  }

  private void count(byte[] run) {
    for (byte four : run) {
      held += Integer.bitCount(four & 0b01010101);
      sold += Integer.bitCount(four & 0b10101010);
    }
  }

  private static int shift(int seat) {
    return seat % SEATS_PER_BYTE * 2;
  }
}
