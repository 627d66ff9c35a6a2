package dev.holdfast.server.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.holdfast.runtime.backup.upload.TimeNote;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A time and its complement, in a node's data folder. It is overwritten in place, since a new file
 * would make the write-ahead log's syncs wait for the file system's journal.
 */
final class TimeFile implements TimeNote {
  private static final Logger log = LoggerFactory.getLogger(TimeFile.class);
  private static final int BYTES = 2 * Long.BYTES;

  private final Path file;
  private final long found;
  private long kept;
  private long saved;
  private long forNow;
  private long written;

  TimeFile(Path folder) {
    file = folder.resolve("backup-time");
    found = read(file);
    kept = found;
    written = found;
  }

  @Override
  public long found() {
    return found;
  }

  @Override
  public synchronized void save(long millis) {
    saved = Math.max(saved, millis);
    write();
  }

  @Override
  public synchronized void saveForNow(long millis) {
    forNow = millis;
    write();
  }

  @Override
  public synchronized void dropFound() {
    kept = 0;
    write();
  }

  private void write() {
    long millis = Math.max(kept, Math.max(saved, forNow));
    if (millis != written) {
      try (var channel = FileChannel.open(file, CREATE, WRITE)) {
        channel.write(ByteBuffer.allocate(BYTES).putLong(millis).putLong(~millis).flip(), 0);
        channel.force(false);
        written = millis;
      } catch (IOException failure) {
        log.debug("Cannot write {}", file, failure);
      }
    }
  }

  private static long read(Path file) {
    try {
      var bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      if (bytes.limit() == BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES)) {
        return bytes.getLong(0);
      }
    } catch (NoSuchFileException _) {
      // The node has vouched for nothing.
    } catch (IOException failure) {
      log.warn("Cannot read {}", file, failure);
    }
    return 0;
  }
}
