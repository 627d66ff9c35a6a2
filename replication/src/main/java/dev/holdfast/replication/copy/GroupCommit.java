package dev.holdfast.replication.copy;

import dev.holdfast.replication.port.MarkFile;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.port.WriteAheadLog;
import dev.holdfast.replication.recovery.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The write-ahead log as the shards share it: one sync for each flush, whoever asks, and the mark
 * of rule D2 moved before any of them hears of it.
 */
public final class GroupCommit {
  private final WriteAheadLog log;
  private final MarkFile markFile;
  private final long run;
  private final LongSupplier clock;

  /** When each sync that is under way began. */
  private final ArrayDeque<Long> syncing = new ArrayDeque<>();

  private List<Runnable> waiting = new ArrayList<>();
  private long syncedEnd;
  private long entriesWritten;
  private boolean isSyncWanted;
  private boolean marking;

  public GroupCommit(WriteAheadLog log, MarkFile markFile, long run, LongSupplier clock) {
    this.log = log;
    this.markFile = markFile;
    this.run = run;
    this.clock = clock;
  }

  void append(LogRecord record) {
    log.append(record.encode());
    if (record instanceof LogRecord.Appended appended) {
      entriesWritten += appended.entries().size();
    }
  }

  public long entriesWritten() {
    return entriesWritten;
  }

  /** Runs {@code action} once all that is appended before the next flush is on disk. */
  void afterSync(Runnable action) {
    waiting.add(action);
    isSyncWanted = true;
  }

  /**
   * As {@link #afterSync}, but it waits for a sync that is wanted anyway, or for {@link #hurry}.
   */
  void afterAnySync(Runnable action) {
    waiting.add(action);
  }

  /** Has the next flush sync for all who are waiting. */
  public void hurry() {
    isSyncWanted = !waiting.isEmpty();
  }

  public void flush() {
    if (!isSyncWanted) {
      return;
    }
    isSyncWanted = false;
    List<Runnable> actions = waiting;
    waiting = new ArrayList<>();
    long end = log.end();
    syncing.add(clock.getAsLong());
    log.sync(() -> {
      syncing.remove();
      syncedEnd = end;
      mark();
      actions.forEach(Runnable::run);
    });
  }

  /** How long the oldest unfinished sync has taken so far. */
  public long stallNanos() {
    return syncing.isEmpty() ? 0 : clock.getAsLong() - syncing.element();
  }

  public long syncedEnd() {
    return syncedEnd;
  }

  long unsyncedBytes() {
    return log.end() - syncedEnd;
  }

  Store.Checkpoint here() {
    return new Store.Checkpoint(run, log.end());
  }

  /** The store no longer needs anything before {@code checkpoint}. */
  void release(Store.Checkpoint checkpoint) {
    // Not before the first checkpoint, which carries the verdict on the disk (D3): a mark with no
    // verdict behind it would vouch for a rolled-back disk at the next start.
    marking = true;
    mark();
    log.trim(checkpoint.offset());
  }

  private void mark() {
    if (marking) {
      markFile.write(new MarkFile.Mark(run, syncedEnd));
    }
  }
}
