package dev.holdfast.server.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.xerial.snappy.Snappy;

/**
 * A record as it lies in the log. The turns of a batch write much the same keys and values, so a
 * record of several is less than half as large once it is compressed.
 */
record StoredRecord(byte[] bytes, boolean isCompressed) {
  /** A smaller record has too little that repeats, and a larger one would hold up the loop. */
  private static final int COMPRESSED_BYTES_MIN = 1 << 10;

  private static final int COMPRESSED_BYTES_MAX = 512 << 10;

  /** Makes stored records. One thread uses it. */
  static final class Compressor {
    private byte[] block = {};

    StoredRecord pack(byte[] record) {
      if (record.length < COMPRESSED_BYTES_MIN || record.length > COMPRESSED_BYTES_MAX) {
        return new StoredRecord(record, false);
      }
      if (block.length < 2 * record.length) {
        block = new byte[Snappy.maxCompressedLength(2 * record.length)];
      }
      try {
        int length = Snappy.compress(record, 0, record.length, block, 0);
        return length < record.length
            ? new StoredRecord(Arrays.copyOf(block, length), true)
            : new StoredRecord(record, false);
      } catch (IOException impossible) {
        throw new UncheckedIOException(impossible);
      }
    }
  }

  /** Unpacks the native library into {@code scratch}, which may be deleted afterwards. */
  static void loadLibrary(Path scratch) {
    System.setProperty("org.xerial.snappy.tempdir", scratch.toAbsolutePath().toString());
    var _ = Snappy.maxCompressedLength(0);
  }

  /** Returns the record that was appended. Its checksum must have been checked. */
  byte[] unpack() throws IOException {
    return isCompressed ? Snappy.uncompress(bytes) : bytes;
  }
}
