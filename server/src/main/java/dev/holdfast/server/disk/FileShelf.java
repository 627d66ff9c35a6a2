package dev.holdfast.server.disk;

import dev.holdfast.replication.log.Shelf;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A shelf in a file that has no name, so that it ends with the process. Few runs ever need it. */
final class FileShelf implements Shelf, AutoCloseable {
  private final Path path;
  private @Nullable RandomAccessFile file;

  FileShelf(Path path) {
    this.path = path;
  }

  /** Twice the share of the heap that a running node gives to entries which it has not applied. */
  @Override
  public long heldBytesMax() {
    return Runtime.getRuntime().maxMemory() / 8;
  }

  @Override
  public long put(byte[] bytes) {
    try {
      RandomAccessFile out = file();
      long place = out.length();
      out.seek(place);
      out.writeInt(bytes.length);
      out.writeInt(RecordHeader.of(bytes, 0).checksum());
      out.write(bytes);
      return place;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] get(long place) {
    try {
      RandomAccessFile in = file();
      in.seek(place);
      var header = new RecordHeader(in.readInt(), 0, in.readInt());
      byte[] bytes = new byte[header.length()];
      in.readFully(bytes);
      if (!header.describes(bytes)) {
        throw new IOException("entries that were put aside in " + path + " came back damaged");
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void clear() {
    try {
      close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private RandomAccessFile file() throws IOException {
    if (file == null) {
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    }
    return file;
  }
}
