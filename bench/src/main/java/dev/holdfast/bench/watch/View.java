package dev.holdfast.bench.watch;

import dev.holdfast.bench.wire.SeatMap;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** What one watcher knows: always the version, and the whole map if it is one of the sample. */
final class View {
  private static final int WHOLE = 0;
  private static final int PACKED = 1;
  private static final int CHANGES = 2;

  /** Room for the kind and two varints. */
  private static final int HEAD_BYTES = 21;

  private final @Nullable SeatMap map;
  private long version = -1;
  private boolean needsWholeMap = true;

  View(@Nullable SeatMap map) {
    this.map = map;
  }

  /** How much of each message {@link #apply} needs. No seat takes more than five bytes. */
  int bytesNeeded() {
    return HEAD_BYTES + (map == null ? 0 : 5 * map.seats());
  }

  /** -1 before the first message. */
  long version() {
    return version;
  }

  @Nullable SeatMap map() {
    return map;
  }

  /**
   * The version stays: a new connection's first map is as fresh as a read, so it cannot be older.
   */
  void reconnected() {
    needsWholeMap = true;
  }

  /** Makes this the view of a browser that has seen nothing yet. */
  void forget() {
    version = -1;
  }

  /** Returns whether the message was a whole map. */
  boolean apply(byte[] message, int length) {
    var in = ByteBuffer.wrap(message, 0, length);
    int kind = in.hasRemaining() ? in.get() : -1;
    if (kind < WHOLE || kind > CHANGES) throw new FeedException("a message is of kind " + kind);
    if (kind == CHANGES) {
      if (needsWholeMap) throw new FeedException("the first message is not a whole map");
      long from = varint(in);
      if (from > version)
        throw new FeedException("changes from " + from + " came at version " + version);
    }
    long next = varint(in);
    if (next < version)
      throw new FeedException("the version went back from " + version + " to " + next);
    version = next;
    needsWholeMap = false;
    if (map != null) {
      if (kind == WHOLE) map.clear();
      if (kind == PACKED) unpack(in, map);
      else readEntries(in, map);
    }
    return kind != CHANGES;
  }

  private static void readEntries(ByteBuffer in, SeatMap map) {
    for (long seat = -1; in.hasRemaining(); ) {
      long entry = varint(in);
      seat += 1 + (entry >>> 2);
      set(map, seat, (int) entry & 3);
    }
  }

  private static void unpack(ByteBuffer in, SeatMap map) {
    if (in.remaining() != Math.ceilDiv(map.seats(), 4)) {
      throw new FeedException(
          "a packed map of " + map.seats() + " seats has " + in.remaining() + " bytes");
    }
    for (int seat = 0; seat < in.remaining() * 4; seat++) {
      int state = (in.get(in.position() + seat / 4) >> (seat % 4 * 2)) & 3;
      if (seat < map.seats() || state != 0) set(map, seat, state);
    }
  }

  private static void set(SeatMap map, long seat, int state) {
    if (seat >= map.seats() || state > SeatMap.SOLD) {
      throw new FeedException("seat " + seat + " was given state " + state);
    }
    map.set((int) seat, state);
  }

  private static long varint(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; shift < 63 && in.hasRemaining(); shift += 7) {
      byte next = in.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) return value;
    }
    throw new FeedException("a number is cut short or too long");
  }
}
