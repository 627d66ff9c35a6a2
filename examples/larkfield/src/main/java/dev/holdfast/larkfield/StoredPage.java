package dev.holdfast.larkfield;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;

/**
 * How a page of 256 seats is stored. Few of them are held at any time, so a page is usually a bit
 * for each seat that says whether it is sold, and then the number of each held seat in a byte. If
 * that would be no shorter, it is the {@link SeatMap}'s own bytes.
 */
final class StoredPage {
  static final int SEATS = 256;
  static final int MAP_BYTES = SEATS / SeatMap.SEATS_PER_BYTE;

  private static final int SOLD_BYTES = SEATS / Byte.SIZE;
  private static final int SEATS_PER_LONG = Long.BYTES * SeatMap.SEATS_PER_BYTE;
  private static final long HELD_BITS = 0x5555_5555_5555_5555L;
  private static final long SOLD_BITS = ~HELD_BITS;

  /** Four seats' byte in a map, by their sold bits. A table is quick even in a cold JVM. */
  private static final byte[] FOUR_SOLD = new byte[16];

  static {
    for (int bits = 0; bits < FOUR_SOLD.length; bits++) {
      FOUR_SOLD[bits] = (byte) Long.expand(bits, SOLD_BITS);
    }
  }

  private StoredPage() {}

  /** Takes the packed bytes of one page. */
  static byte[] write(byte[] packed) {
    ByteBuffer map = ByteBuffer.wrap(packed).order(LITTLE_ENDIAN);
    int length = SOLD_BYTES;
    for (int at = 0; at < MAP_BYTES; at += Long.BYTES) {
      length += Long.bitCount(map.getLong(at) & HELD_BITS);
    }
    if (length >= MAP_BYTES) {
      return packed;
    }
    var stored = new byte[length];
    ByteBuffer sold = ByteBuffer.wrap(stored).order(LITTLE_ENDIAN);
    int end = SOLD_BYTES;
    for (int first = 0; first < SEATS; first += SEATS_PER_LONG) {
      long states = map.getLong();
      sold.putInt((int) Long.compress(states, SOLD_BITS));
      for (long held = Long.compress(states, HELD_BITS); held != 0; held &= held - 1) {
        stored[end++] = (byte) (first + Long.numberOfTrailingZeros(held));
      }
    }
    return stored;
  }

  static SeatMap read(byte[] stored) {
    if (stored.length == MAP_BYTES) {
      return new SeatMap(stored);
    }
    var packed = new byte[MAP_BYTES];
    int sold = 0;
    for (int i = 0; i < SOLD_BYTES; i++) {
      int eight = stored[i] & 0xFF;
      packed[2 * i] = FOUR_SOLD[eight & 0xF];
      packed[2 * i + 1] = FOUR_SOLD[eight >> 4];
      sold += Integer.bitCount(eight);
    }
    var page = new SeatMap(packed, 0, sold);
    for (int i = SOLD_BYTES; i < stored.length; i++) {
      page.set(stored[i] & 0xFF, SeatState.HELD);
    }
    return page;
  }
}
