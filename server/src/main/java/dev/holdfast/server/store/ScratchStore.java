package dev.holdfast.server.store;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.port.StoreReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.rocksdb.RocksDB;

/**
 * A node's store in a temporary folder, for a command that folds a backup's entries. It blocks, and
 * one thread writes to it.
 */
public final class ScratchStore implements AutoCloseable {
  private static final int UNAPPLIED_BYTES_MAX = 32 << 20;

  private final Path folder;
  private final RocksStore store;
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final Semaphore room = new Semaphore(UNAPPLIED_BYTES_MAX);

  /** Makes an empty store in a folder that does not exist, and that goes when it is closed. */
  public ScratchStore(Path folder) throws IOException {
    this.folder = folder;
    RocksDB.loadLibrary();
    store =
        new RocksStore(
            StoreCatalog.create(folder, 1), 0, Runnable::run, failure::completeExceptionally);
  }

  /** Turns the rows of an export of any store into encoded puts. */
  public static byte[] putsOf(byte[] rows) {
    var puts = new Changes(2 * rows.length);
    PackedRows.unpack(rows, row -> puts.put(row.key(), Objects.requireNonNull(row.value())));
    return puts.toBytes();
  }

  /** Begins to apply encoded changes, once those before them leave room. */
  public void apply(int shard, List<byte[]> changes) throws IOException {
    int bytes =
        (int)
            Math.min(UNAPPLIED_BYTES_MAX, changes.stream().mapToLong(it -> it.length + 64L).sum());
    acquire(bytes);
    store.apply(
        List.of(new Store.Apply(shard, changes, LogPoint.ORIGIN)), () -> room.release(bytes));
  }

  /** Waits for all that has been given to it, and returns what reads that. */
  public StoreReader reader() throws IOException {
    acquire(UNAPPLIED_BYTES_MAX);
    room.release(UNAPPLIED_BYTES_MAX);
    return store;
  }

  /** The same, for reading shards in chunks. */
  public PinnedStore pin() throws IOException {
    var _ = reader();
    return store.pin();
  }

  @Override
  public void close() throws IOException {
    store.close();
    Folders.deleteTree(folder);
  }

  private void acquire(int bytes) throws IOException {
    try {
      while (!failure.isDone() && !room.tryAcquire(bytes, 100, TimeUnit.MILLISECONDS)) {
        // A store that has failed will never make room.
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    if (failure.isDone()) {
      throw new IOException(
          "cannot write to " + folder + ": " + failure.exceptionNow(), failure.exceptionNow());
    }
  }
}
