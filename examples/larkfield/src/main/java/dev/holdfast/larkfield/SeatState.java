package dev.holdfast.larkfield;

/** What a seat can be. The order is fixed: it gives the two bits that are stored and sent. */
enum SeatState {
  FREE,
  HELD,
  SOLD;

  private static final SeatState[] BY_BITS = values();

  static SeatState ofBits(int bits) {
    return BY_BITS[bits];
  }

  int bits() {
    return ordinal();
  }
}
