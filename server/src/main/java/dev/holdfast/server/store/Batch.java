package dev.holdfast.server.store;

import dev.holdfast.replication.wire.Encoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One atomic write, built in RocksDB's serialized form so that it crosses into native code in one
 * call and not one for each key. That form is also the one of RocksDB's own log, and so is stable.
 */
final class Batch {
  private static final int SEQUENCE_BYTES = Long.BYTES;
  private static final int DELETE = 0x0;
  private static final int PUT = 0x1;
  private static final int DELETE_RANGE = 0xF;

  private final Encoder out;
  private int count;

  Batch() {
    this(0);
  }

  Batch(int expectedBytes) {
    out = new Encoder(expectedBytes + 256).raw(new byte[SEQUENCE_BYTES + Integer.BYTES]);
  }

  Batch put(Space space, byte[] key, byte[] value) {
    begin(PUT, space, key).bytes(value);
    return this;
  }

  Batch delete(Space space, byte[] key) {
    begin(DELETE, space, key);
    return this;
  }

  Batch deleteRange(Space space, byte[] from, byte[] to) {
    // RocksDB takes a backward range for an error, and then refuses all further writes.
    if (Arrays.compareUnsigned(from, to) < 0) {
      begin(DELETE_RANGE, space, from).bytes(space.qualify(to));
    }
    return this;
  }

  /** From {@code from}, inclusive, to {@code to}, exclusive. */
  Batch deleteSpaces(Space from, Space to) {
    begin(DELETE_RANGE, from, new byte[0]).bytes(to.start());
    return this;
  }

  int count() {
    return count;
  }

  byte[] toBytes() {
    var bytes = ByteBuffer.wrap(out.toBytes()).order(ByteOrder.LITTLE_ENDIAN);
    return bytes.putInt(SEQUENCE_BYTES, count).array();
  }

  private Encoder begin(int kind, Space space, byte[] key) {
    count++;
    int prefix = space.number();
    out.tag(kind).number(Space.PREFIX_BYTES + (long) key.length);
    return out.tag(prefix >>> 24).tag(prefix >>> 16).tag(prefix >>> 8).tag(prefix).raw(key);
  }
}
