package dev.holdfast.coordinator.ensemble;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Says how far a member's copy was synced, which ZooKeeper's log does not. Nothing beyond that was
 * acknowledged, so it tells a torn write from damage (D5). It fits in a sector, and so cannot tear.
 */
record SyncedFile(Path path) {
  private static final int BYTES = 4 * Long.BYTES;
  private static final int VERSION = 1;

  void write(Position position) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.write(encode(position));
      file.getChannel().force(false);
    }
  }

  /** Empty if the file is missing, damaged or of another version. */
  Optional<Position> read() throws IOException {
    if (!Files.exists(path) || Files.size(path) != BYTES) {
      return Optional.empty();
    }
    byte[] bytes = Files.readAllBytes(path);
    var in = ByteBuffer.wrap(bytes);
    return Optional.of(new Position(in.getLong(), in.getLong(), in.getLong()))
        .filter(position -> Arrays.equals(encode(position), bytes));
  }

  private static byte[] encode(Position position) {
    byte[] bytes = new byte[BYTES];
    var out = ByteBuffer.wrap(bytes);
    out.putLong(position.acceptedEpoch()).putLong(position.currentEpoch()).putLong(position.zxid());
    out.putInt(VERSION);
    var checksum = new CRC32C();
    checksum.update(bytes, 0, out.position());
    out.putInt((int) checksum.getValue());
    return bytes;
  }
}
