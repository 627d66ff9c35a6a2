package dev.holdfast.larkfield;

import java.util.Arrays;

/** The states of a run of seats, in memory: two bits a seat, four seats a byte, lowest first. */
final class SeatMap {
  static final int SEATS_PER_BYTE = 4;

  private final byte[] packed;
  private int held;
  private int sold;

  /** Takes over {@code packed}. */
  SeatMap(byte[] packed) {
    this.packed = packed;
    count(packed);
  }

  /** Takes over {@code packed}, whose seats have been counted already. */
  SeatMap(byte[] packed, int held, int sold) {
    this.packed = packed;
    this.held = held;
    this.sold = sold;
  }

  SeatState get(int seat) {
    return SeatState.ofBits((packed[seat / SEATS_PER_BYTE] >> shift(seat)) & 0b11);
  }

  void set(int seat, SeatState state) {
    tally(get(seat), -1);
    tally(state, 1);
    int others = packed[seat / SEATS_PER_BYTE] & ~(0b11 << shift(seat));
    packed[seat / SEATS_PER_BYTE] = (byte) (others | (state.bits() << shift(seat)));
  }

  int held() {
    return held;
  }

  int sold() {
    return sold;
  }

  /** Returns the first seat from {@code seat} on that is not free, or -1. */
  int nextTaken(int seat) {
    int at = seat / SEATS_PER_BYTE;
    int four = at < packed.length ? packed[at] & (0xFF << shift(seat)) & 0xFF : 0;
    while (four == 0 && ++at < packed.length) {
      four = packed[at] & 0xFF;
    }
    return four == 0 ? -1 : at * SEATS_PER_BYTE + Integer.numberOfTrailingZeros(four) / 2;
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

  /** Returns some of the packed bytes. Any that lie past the end are all free. */
  byte[] bytes(int offset, int length) {
    return Arrays.copyOfRange(packed, offset, offset + length);
  }

  private void count(byte[] run) {
    for (byte four : run) {
      held += Integer.bitCount(four & 0b01010101);
      sold += Integer.bitCount(four & 0b10101010);
    }
  }

  private void tally(SeatState state, int difference) {
    switch (state) {
      case HELD -> held += difference;
      case SOLD -> sold += difference;
      case FREE -> {}
    }
  }

  private static int shift(int seat) {
    return seat % SEATS_PER_BYTE * 2;
  }
}
