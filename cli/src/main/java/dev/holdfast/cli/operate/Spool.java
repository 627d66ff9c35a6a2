package dev.holdfast.cli.operate;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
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
public final class Spool implements AutoCloseable {
  private final Path path;
  private final FileChannel file;

  public Spool() throws IOException {
    path = Files.createTempFile("holdfast-spool-", "");
    file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
  }

  void add(byte[] bytes) throws IOException {
    add(bytes, 0, bytes.length);
  }

  /** Returns what adds to it. That need not be closed. */
  public OutputStream appender() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        add(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        add(bytes, offset, length);
      }
    };
  }

  private synchronized void add(byte[] bytes, int offset, int length) throws IOException {
    try {
      Channels.newOutputStream(file).write(bytes, offset, length);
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
    read().transferTo(out);
  }

  /** Returns all that has been added. Add nothing after this. */
  public InputStream read() throws IOException {
    return Channels.newInputStream(file.position(0));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
