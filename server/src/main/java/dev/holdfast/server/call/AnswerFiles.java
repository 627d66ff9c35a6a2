package dev.holdfast.server.call;

import static java.nio.file.StandardOpenOption.APPEND;

import dev.holdfast.runtime.port.AnswerFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's folder of {@link AnswerFile}s, and their bound. None is synced. For any thread. */
public final class AnswerFiles {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerFiles.class);
  private static final int BYTES_MAX = 256 << 20;

  /** Counted for each file, for the headers that stay in memory. It bounds their number too. */
  static final int OVERHEAD_BYTES = 2 * Call.HEADER_BYTES_MAX;

  private final Path folder;
  private final int bytesMax;
  private final Semaphore freeBytes;

  /** Deletes what an earlier process has left in the folder, which need not exist. */
  public AnswerFiles(Path folder) {
    this(folder, BYTES_MAX);
  }

  AnswerFiles(Path folder, int bytesMax) {
    this.folder = folder;
    this.bytesMax = bytesMax;
    freeBytes = new Semaphore(bytesMax);
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> left = Files.newDirectoryStream(folder, "*.answer")) {
        left.forEach(AnswerFiles::delete);
      } catch (IOException e) {
        LOG.warn("Cannot empty {}: {}", folder, e.toString());
      }
    }
  }

  AnswerFile newFile() {
    return new OnDisk();
  }

  private static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", file, e.toString());
    }
  }

  private final class OnDisk implements AnswerFile {
    private @Nullable Path path;
    private int sizeBytes;
    private int heldBytes;

    @Override
    public boolean tryAppend(byte[] part) {
      int moreBytes = part.length + (path == null ? OVERHEAD_BYTES : 0);
      if (freeBytes.tryAcquire(moreBytes)) {
        heldBytes += moreBytes;
        if (tryWrite(part)) {
          sizeBytes += part.length;
          return true;
        }
      }
      discard();
      return false;
    }

    @Override
    public int sizeBytes() {
      return sizeBytes;
    }

    @Override
    public Optional<byte[]> take() {
      try {
        byte[] body = path == null ? new byte[0] : Files.readAllBytes(path);
        return body.length == sizeBytes ? Optional.of(body) : Optional.empty();
      } catch (IOException e) {
        LOG.warn("Cannot read an answer back from {}: {}", folder, e.toString());
        return Optional.empty();
      } finally {
        discard();
      }
    }

    @Override
    public void discard() {
      if (path != null) {
        delete(path);
      }
      freeBytes.release(heldBytes);
      path = null;
      heldBytes = 0;
      sizeBytes = 0;
    }

    private boolean tryWrite(byte[] part) {
      try {
        if (path == null) {
          // The last of a disk is left to the log, without which the node stops.
          if (Files.createDirectories(folder).toFile().getUsableSpace() < 2L * bytesMax) {
            return false;
          }
          path = Files.createTempFile(folder, null, ".answer");
        }
        Files.write(path, part, APPEND);
        return true;
      } catch (IOException e) {
        LOG.warn("Cannot keep an answer in {}: {}", folder, e.toString());
        return false;
      }
    }
  }
}
