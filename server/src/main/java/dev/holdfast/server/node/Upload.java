package dev.holdfast.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.holdfast.host.folder.TemporaryFolder;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A {@link JarBundle} that an operator sends piece by piece, and that nobody has checked. */
final class Upload implements AutoCloseable {
  private final String digest;
  private final TemporaryFolder folder;
  private volatile long finishedAtNanos;

  Upload(String digest, Path data) throws IOException {
    this.digest = digest;
    folder = ApplicationJar.newFolder(data);
  }

  String digest() {
    return digest;
  }

  Path file() {
    return folder.path().resolve("bundle");
  }

  void finish() {
    finishedAtNanos = System.nanoTime();
  }

  long ageNanos() {
    return System.nanoTime() - finishedAtNanos;
  }

  void write(long offset, byte[] piece) throws IOException {
    if (offset + piece.length > JarBundle.BYTES_MAX) {
      throw new IOException("the jar is too large");
    }
    try (var file = FileChannel.open(file(), CREATE, WRITE)) {
      Channels.newOutputStream(file.position(offset)).write(piece);
    }
  }

  @Override
  public void close() throws IOException {
    folder.close();
  }
}
