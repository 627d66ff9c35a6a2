package dev.holdfast.server.disk;

import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A small file that ends in a checksum, and is replaced whole or not at all. */
record CheckedFile(Path folder, String name) {
  /** Empty if the file is missing or damaged. What it returns is on the disk (D5). */
  Optional<byte[]> read() throws IOException {
    Path file = folder.resolve(name);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    Folders.sync(folder);
    byte[] bytes = Files.readAllBytes(file);
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
    return Arrays.equals(bytes, withChecksum(body)) ? Optional.of(body) : Optional.empty();
  }

  /** It writes nothing if the file already says this. */
  void write(byte[] body) throws IOException {
    if (read().filter(found -> Arrays.equals(found, body)).isEmpty()) {
      Folders.publish(folder, name, ByteBuffer.wrap(withChecksum(body)));
    }
  }

  private static byte[] withChecksum(byte[] body) {
    var checksum = new CRC32C();
    checksum.update(body);
    return ByteBuffer.allocate(body.length + Integer.BYTES)
        .put(body)
        .putInt((int) checksum.getValue())
        .array();
  }
}
