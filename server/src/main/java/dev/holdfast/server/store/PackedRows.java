package dev.holdfast.server.store;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.server.store.buffer.Row;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Rows in the order of their keys, as one part of a snapshot carries them. Each has the length of
 * the prefix that its key shares with the one before, the rest of the key, and the value.
 */
final class PackedRows {
  private final Encoder out;
  private byte[] lastKey = new byte[0];
  private int lastKeyLength;

  PackedRows(int expectedBytes) {
    out = new Encoder(expectedBytes);
  }

  /** Shows {@code reader} each row in turn, in one {@link Row} that it must not keep. */
  static void unpack(byte[] rows, Consumer<Row> reader) {
    var in = new Decoder(rows);
    var row = new Row();
    while (in.hasMore()) {
      int shared = in.count();
      if (shared > row.keyLength()) {
        throw new MalformedException("a key shares more than the one before it has");
      }
      int rest = in.count();
      row.setKey(shared, rows, in.skip(rest), rest);
      int length = in.count();
      row.setValue(rows, in.skip(length), length);
      reader.accept(row);
    }
  }

  /** Adds a row whose key lies in {@code key} from {@code keyStart} up to {@code keyEnd}. */
  void add(byte[] key, int keyStart, int keyEnd, byte[] value, int valueLength) {
    int length = keyEnd - keyStart;
    int mismatch = Arrays.mismatch(lastKey, 0, lastKeyLength, key, keyStart, keyEnd);
    int shared = mismatch < 0 ? length : mismatch;
    out.number(shared).number(length - shared).raw(key, keyStart + shared, length - shared);
    out.number(valueLength).raw(value, 0, valueLength);
    if (length > lastKey.length) {
      lastKey = Arrays.copyOf(lastKey, 2 * length);
    }
    System.arraycopy(key, keyStart + shared, lastKey, shared, length - shared);
    lastKeyLength = length;
  }

  int sizeBytes() {
    return out.size();
  }

  byte[] pack() {
    return out.toBytes();
  }
}
