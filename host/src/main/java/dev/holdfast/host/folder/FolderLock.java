package dev.holdfast.host.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Keeps a second process out of a data folder. The kernel lets go of it if the holder dies. */
public final class FolderLock implements AutoCloseable {
  /** A killed process holds its locks until its memory is unmapped, and a restart may be faster. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration PAUSE = Duration.ofMillis(20);

  private final FileChannel file;

  private FolderLock(FileChannel file) {
    this.file = file;
  }

  public static FolderLock acquire(Path folder) throws IOException {
    var file = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    long start = System.nanoTime();
    while (!tryLock(file)) {
      if (System.nanoTime() - start > TIMEOUT.toNanos()) {
        file.close();
        throw new FolderRefusedException(
            "the data folder " + folder + " is in use by another process");
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    return new FolderLock(file);
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
