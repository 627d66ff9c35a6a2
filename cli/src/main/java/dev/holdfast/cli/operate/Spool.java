package dev.holdfast.cli.operate;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Output that may have to be taken back. It waits in a private file, which ends with the process.
 */
final class Spool implements AutoCloseable {
  private final Path path;
  private final FileChannel file;

  Spool() throws IOException {
    path = Files.createTempFile("holdfast-export-", "");
    file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
  }

  synchronized void add(byte[] bytes) throws IOException {
    try {
      Channels.newOutputStream(file).write(bytes);
    } catch (ClosedChannelException interrupted) {
      throw interrupted; // Another node has failed, and the attempt is over.
    } catch (IOException failure) {
      var local =
          new FileSystemException(
              path.toString(),
              null,
              failure.getMessage()
                  + ". Name another folder in HOLDFAST_JAVA_OPTS=-Djava.io.tmpdir=DIR");
      local.initCause(failure);
      throw local;
    }
  }

  void copyTo(OutputStream out) throws IOException {
    Channels.newInputStream(file.position(0)).transferTo(out);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
