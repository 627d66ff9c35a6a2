package dev.holdfast.server.disk;

import static dev.holdfast.host.folder.Hashes.stir;

import dev.holdfast.replication.port.Network;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What precedes each record in the log. It ends in a seal over its fields, its log and its offset,
 * so nothing that a reused segment still holds can pass for a record, nor can a record's contents.
 *
 * @param unsyncedBytes how much of the log before this header was written in the same sync. All
 *     before that was on disk already, which is how damage is told from a torn write (D5)
 */
record RecordHeader(int length, int unsyncedBytes, int checksum) {
  static final int BYTES = 4 * Integer.BYTES;

  static RecordHeader of(byte[] record, int unsyncedBytes) {
    return new RecordHeader(record.length, unsyncedBytes, checksum(record));
  }

  /** The header at {@code in[at]}, if it is one that {@code log} wrote at {@code offset}. */
  static @Nullable RecordHeader read(ByteBuffer in, int at, LogId log, long offset) {
    int length = in.getInt(at);
    if (length < 0 || length > Network.FRAME_BYTES_MAX) {
      return null;
    }
    var header = new RecordHeader(length, in.getInt(at + 4), in.getInt(at + 8));
    return in.getInt(at + 12) == header.seal(log, offset) ? header : null;
  }

  void write(ByteBuffer out, LogId log, long offset) {
    out.putInt(length).putInt(unsyncedBytes).putInt(checksum).putInt(seal(log, offset));
  }

  boolean describes(byte[] record) {
    return record.length == length && checksum(record) == checksum;
  }

  private int seal(LogId log, long offset) {
    long place = stir(stir(log.salt(), log.run()), offset);
    long seal = stir(stir(place, (long) length << 32 | unsyncedBytes), checksum);
    // Never zero, or once in a long while a blank stretch would read as an empty record.
    return (int) seal | 1;
  }

  private static int checksum(byte[] record) {
    var checksum = new CRC32C();
    checksum.update(record);
    return (int) checksum.getValue();
  }
}
