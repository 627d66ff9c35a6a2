package dev.holdfast.server.store;

import dev.holdfast.host.thread.Precedence;
import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.port.Store.Apply;
import dev.holdfast.replication.port.Store.Checkpoint;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.replication.port.StoreReader.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The store on RocksDB. One thread does the operations in order. So that applies go on meanwhile, a
 * second drains their {@link WriteBack} into the database, and a third waits for flushes, and lets
 * all who are waiting share one. A fourth reads and stages snapshots. A fifth scans for {@link
 * StoredPrefixes}, and is then idle unless the disk is short of room.
 */
public final class RocksStore implements Store, AutoCloseable {
  /**
   * A compaction writes its new tables before it deletes the old, but never many more than this.
   */
  public static final long COMPACTION_BYTES_MAX = 2L << 30;

  /** Replication has a few operations under way for each shard at most. */
  private static final int QUEUED_MAX = 1 << 20;

  /** With more room than this, compactions free a retired copy in their own time. */
  private static final long TIGHT_BYTES = 2 * COMPACTION_BYTES_MAX;

  private static final long CHECK_SECONDS = 1;
  private static final long PIN_TIMEOUT_SECONDS = 60;

  private final Database database;
  private final WriteBack writeBack;
  private final Spaces spaces;
  private final long logSalt;
  private final Executor loop;
  private final BlockingQueue<Runnable> operations = new LinkedBlockingQueue<>(QUEUED_MAX);
  private final BlockingQueue<Runnable> awaitingFlush = new LinkedBlockingQueue<>(QUEUED_MAX);
  private final BlockingQueue<Runnable> chores = new ArrayBlockingQueue<>(1);
  private final BlockingQueue<Runnable> repairs = new LinkedBlockingQueue<>(QUEUED_MAX);
  private final List<Thread> threads;
  private final AtomicLong roomBytes = new AtomicLong(Long.MAX_VALUE);
  private final AtomicLong copiesRetired = new AtomicLong();
  private volatile @Nullable Tidying lastTidying;
  private volatile boolean closed;
  private boolean hasScanned;
  private long checkedAtNanos = System.nanoTime();

  private interface Step {
    void run() throws InterruptedException;
  }

  /** Checkpoints will point into the log that has {@code logSalt}. */
  public RocksStore(
      StoreCatalog catalog, long logSalt, Executor loop, Consumer<Throwable> stopNode) {
    this.logSalt = logSalt;
    this.loop = loop;
    database = catalog.database();
    database.onFailure(stopNode);
    writeBack = new WriteBack(database);
    spaces = new Spaces(catalog, writeBack);
    repairs.add(Precedence::workInBulk);
    threads =
        List.of(
            repeat("store", this::operate, stopNode),
            repeat("store-drain", this::drain, stopNode),
            repeat("store-flush", this::flush, stopNode),
            repeat("store-repair", () -> repairs.take().run(), stopNode),
            repeat("store-chores", this::doChore, stopNode));
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) {
    return spaces.get(shard, key);
  }

  @Override
  public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
    spaces.scan(shard, from, to, cursor);
  }

  @Override
  public <R> R atOneMoment(Function<StoreReader, R> reads) {
    try (PinnedStore pinned = pin()) {
      return reads.apply(pinned);
    }
  }

  @Override
  public void apply(List<Apply> applies, Runnable done) {
    for (Apply apply : applies) {
      // The log has taken as much again.
      roomBytes.addAndGet(-2 * apply.changes().stream().mapToLong(it -> it.length).sum());
    }
    submit(() -> spaces.apply(applies), done);
  }

  @Override
  public void checkpoint(Checkpoint checkpoint, Runnable done) {
    submit(() -> {
      writeBack.filling().catalog().putCheckpoint(checkpoint, logSalt);
      afterFlush(done);
    });
  }

  @Override
  public void export(int shard, Consumer<Export> done) {
    // A pin of the database alone keeps none of the write-back's memory alive.
    Runnable open =
        () -> {
          var export = new PinnedShard(new PinnedStore(database), shard);
          loop.execute(() -> done.accept(export));
        };
    submit(() -> writeBack.filling().whenDrained(() -> submitRepair(open)));
  }

  @Override
  public void clearStaging(int shard) {
    submit(() -> {
      Staging staging = spaces.takeStaging(shard);
      if (staging != null) {
        // Behind the parts that are still being added, or their rows would outlast the deletion.
        submitRepair(() -> {
          staging.closeTable();
          submit(() -> spaces.retire(staging.space()));
        });
      }
    });
  }

  @Override
  public void stage(int shard, byte[] rows, boolean isLast, Runnable done) {
    roomBytes.addAndGet(-rows.length);
    submit(() -> {
      Staging staging = spaces.staging(shard);
      submitRepair(() -> {
        staging.add(rows, isLast);
        loop.execute(done);
      });
    });
  }

  @Override
  public void isStagingSmall(int shard, Consumer<Boolean> answer) {
    submit(() -> {
      BooleanSupplier question = spaces.isStagingSmall(shard);
      submitRepair(() -> {
        boolean isSmall = question.getAsBoolean();
        loop.execute(() -> answer.accept(isSmall));
      });
    });
  }

  /** What comes in is counted off at once, since the next look at the disk may be late. */
  @Override
  public long roomBytes() {
    return roomBytes.get();
  }

  @Override
  public void install(int shard, LogPoint through, Runnable done) {
    copiesRetired.incrementAndGet();
    submit(() -> freeAfterFlush(spaces.install(shard, through), done));
  }

  @Override
  public void drop(int shard, Runnable done) {
    copiesRetired.incrementAndGet();
    submit(() -> freeAfterFlush(spaces.drop(shard), done));
  }

  /** Any thread but the loop may call it. It shows every apply that has called back. */
  public PinnedStore pin() {
    var drained = new CompletableFuture<Void>();
    submit(() -> writeBack.filling().whenDrained(() -> drained.complete(null)));
    drained.orTimeout(PIN_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    return new PinnedStore(database);
  }

  /**
   * Starts to free the room of what has been deleted, which otherwise only new writes bring about.
   * It does nothing if that could take more than {@code spareBytes}, or if an earlier call is still
   * waiting. Any thread may call it.
   */
  public void tidy(LongSupplier spareBytes) {
    var tidying = new Tidying(database, spareBytes);
    Runnable run =
        () -> {
          lastTidying = tidying;
          tidying.run();
        };
    submit(() -> writeBack.filling().whenDrained(() -> chores.offer(run)));
  }

  /** How many shards have been replaced or dropped, and left their rows for a compaction. */
  public long copiesRetired() {
    return copiesRetired.get();
  }

  /**
   * Lets RocksDB begin compactions only while the largest fits in {@code spareBytes}. A store that
   * was opened begins none before the first call. One thread calls it at a time, and it blocks.
   */
  public void fitCompactionsInto(long spareBytes) {
    database.holdCompactions(spareBytes < owedBytes());
  }

  /** Sets {@link #roomBytes} to what the work under way will leave of so much. It blocks. */
  public void fitWritesInto(long spareBytes) {
    Tidying tidying = lastTidying;
    long compactingBytes =
        Math.min(
            database.compactingBytes(),
            tidying == null ? Long.MAX_VALUE : tidying.writtenBytesMax());
    roomBytes.set(spareBytes - unwrittenBytes() - compactingBytes);
  }

  /**
   * The room that the rows in memory will take, and that a compaction of them and of the tables may
   * take besides. Any thread may ask.
   */
  public long owedBytes() {
    long unwritten = unwrittenBytes();
    return unwritten + Math.min(unwritten + database.diskBytes(), COMPACTION_BYTES_MAX);
  }

  /** The size of the tables, and of the rows that are on their way there. Any thread may ask. */
  public long storedBytes() {
    return unwrittenBytes() + database.diskBytes();
  }

  /** Any thread may ask. */
  public StoreCounters counters() {
    return spaces.counters();
  }

  /** Like a crash, it abandons operations that have not begun and writes that were not flushed. */
  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
    try (database) {
      for (Thread thread : threads) {
        thread.join();
      }
      spaces.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** In the order in which rows move, so that none is missed on its way. */
  private long unwrittenBytes() {
    return writeBack.memoryBytes() + database.unflushedBytes();
  }

  private void submit(Runnable operation) {
    Invariant.check(operations.offer(operation), "the store has stopped working");
  }

  private void submit(Runnable operation, Runnable done) {
    submit(() -> {
      operation.run();
      loop.execute(done);
    });
  }

  private void submitRepair(Runnable operation) {
    Invariant.check(repairs.offer(operation), "the store has stopped repairing");
  }

  /**
   * Once no crash can bring a space back, its own tables go without a compaction, for which there
   * may be no room. A pin may still show them, and they then wait for one.
   */
  private void freeAfterFlush(@Nullable Space retired, Runnable done) {
    afterFlush(() -> {
      if (retired != null && roomBytes() < TIGHT_BYTES) {
        submitRepair(() -> {
          if (!database.isPinned()) {
            database.deleteTablesWithin(retired);
          }
        });
      }
      done.run();
    });
  }

  private void afterFlush(Runnable done) {
    writeBack
        .filling()
        .whenDrained(
            () -> Invariant.check(awaitingFlush.offer(done), "the store has stopped flushing"));
  }

  private void operate() throws InterruptedException {
    Runnable operation = operations.poll(CHECK_SECONDS, TimeUnit.SECONDS);
    if (operation != null) {
      operation.run();
    }
    writeBack.turnOverIfDue(operation == null);
    if (System.nanoTime() - checkedAtNanos >= TimeUnit.SECONDS.toNanos(CHECK_SECONDS)) {
      checkedAtNanos = System.nanoTime();
      database.checkBackgroundWork();
      database.closeIdleIterators();
      database.reviewCompactions();
    }
  }

  private void drain() throws InterruptedException {
    writeBack.drainNext();
    submit(() -> {}); // The next generation may have come due meanwhile.
  }

  private void doChore() throws InterruptedException {
    if (!hasScanned) {
      hasScanned = true;
      Precedence.workInBulk();
      database.prefixes().scan(database, () -> closed);
    }
    chores.take().run();
  }

  private void flush() throws InterruptedException {
    var callbacks = new ArrayList<>(List.of(awaitingFlush.take()));
    awaitingFlush.drainTo(callbacks);
    database.flush();
    callbacks.forEach(loop::execute);
  }

  private Thread repeat(String name, Step step, Consumer<Throwable> stopNode) {
    Runnable body =
        () -> {
          try {
            while (!closed) {
              step.run();
            }
          } catch (Throwable failure) {
            if (!closed) {
              stopNode.accept(failure);
            }
          }
        };
    return Thread.ofPlatform().name(name).daemon().start(body);
  }

  private final class PinnedShard implements Export {
    private final PinnedStore pinned;
    private final LogPoint through;
    private final SpaceReader reader;

    PinnedShard(PinnedStore pinned, int shard) {
      this.pinned = pinned;
      through = pinned.applied(shard);
      reader = pinned.reader(shard);
    }

    @Override
    public LogPoint through() {
      return through;
    }

    @Override
    public void read(int bytesMax, Consumer<Part> done) {
      submitRepair(() -> {
        Part part = reader.read(bytesMax);
        loop.execute(() -> done.accept(part));
      });
    }

    @Override
    public void close() {
      submitRepair(pinned::close);
    }
  }
}
