package dev.holdfast.replication.copy;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.recovery.LogRecord;
import dev.holdfast.replication.recovery.Recovery;
import dev.holdfast.replication.recovery.Trust;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one shard, whatever its role: the log, how far that has got on its way to
 * disk and into the store, and whether it is trusted.
 *
 * <pre>base ≤ folded ≤ folding ≤ min(durable, synced);  synced ≤ written ≤ end</pre>
 */
public final class ReplicaLog {

  /** What {@link #limitWrites} is given when writes need yield to nobody. */
  public static final long NO_LIMIT = Long.MAX_VALUE;

  private final int shard;
  private final ShardLog log;
  private final RetainedLog retained;
  private final GroupCommit ledger;
  private final Store store;
  private final int batchBytes;
  private final Runnable onProgress;

  private Trust trust;
  private Trust loggedTrust;
  private long written;
  private long synced;
  private long durable;
  private long folding;
  private long folded;
  private long writableBytes = NO_LIMIT;
  private long truncations;
  private long revision;
  private long foldBeganAt = Long.MIN_VALUE / 2;
  private boolean hasReaders;
  private boolean installing;
  private boolean dropped;

  ReplicaLog(
      int shard,
      Recovery.Recovered recovered,
      GroupCommit ledger,
      Store store,
      Archiver archiver,
      int batchBytes,
      Runnable onProgress) {
    this.shard = shard;
    this.log = recovered.log();
    this.trust = recovered.trust();
    this.loggedTrust = trust;
    this.ledger = ledger;
    this.store = store;
    this.batchBytes = batchBytes;
    this.onProgress = onProgress;
    written = log.end();
    synced = written;
    folded = log.base().position();
    folding = folded;
    durable = folded;
    retained = new RetainedLog(log, archiver, batchBytes);
  }

  /** For reading only: changes go through the copy, so that they reach the disk too. */
  public ShardLog log() {
    return log;
  }

  public RetainedLog retained() {
    return retained;
  }

  public Trust trust() {
    return trust;
  }

  /** How far the log has been handed to the disk. An owner ships that far without being asked. */
  public long written() {
    return written;
  }

  public boolean hasUnwritten() {
    return written < log.end();
  }

  public long synced() {
    return synced;
  }

  public long durable() {
    return durable;
  }

  /** The position that the store will be at when it gets to an operation asked of it now. */
  public long folding() {
    return folding;
  }

  public long folded() {
    return folded;
  }

  public long unfoldedBytes() {
    return log.weight(folded, log.end());
  }

  /** While a snapshot is being installed, the log must be neither changed nor reported. */
  public boolean isInstalling() {
    return installing;
  }

  public void append(Entry entry) {
    Invariant.check(!installing, "append during an install");
    revision++;
    log.append(entry);
    writableBytes -= entry.weight();
  }

  public void truncateAfter(long position) {
    Invariant.check(position >= durable, "a durable entry would be cut off");
    revision++;
    log.truncateAfter(position);
    if (written > position) {
      ledger.append(new LogRecord.Truncated(shard, position));
      written = position;
      synced = Math.min(synced, position);
      truncations++;
    }
  }

  public void advanceDurable(long position) {
    Invariant.check(position <= log.end(), "durable beyond the log's end");
    durable = Math.max(durable, position);
  }

  /** Says whether anybody on this node reads the shard from the store, and so waits for folds. */
  public void setHasReaders(boolean any) {
    hasReaders = any;
  }

  public boolean hasReaders() {
    return hasReaders;
  }

  public void checkInvariants() {
    Invariant.check(log.base().position() <= folded, "an entry was dropped before it was folded");
    Invariant.check(folded <= folding, "folded more than was handed to the store");
    Invariant.check(folding <= Math.min(durable, synced), "folding what may yet be cut off");
    Invariant.check(synced <= written && written <= log.end(), "synced or written out of order");
  }

  /** Has an owner's writes wait once they have added {@code bytes} to the log as it is now. */
  public void limitWrites(long bytes) {
    writableBytes = bytes;
  }

  /**
   * D3: the copy has caught up with a current owner, and that much of it is synced. It says so only
   * once the verdict is synced too. Otherwise it could be made a voter on its word, and then be
   * "lost" again after a mere kill.
   */
  public void markTrusted(Runnable trusted) {
    if (loggedTrust != Trust.TRUSTED) {
      loggedTrust = Trust.TRUSTED;
      ledger.append(new LogRecord.TrustChanged(shard, loggedTrust));
      afterSync(() -> {
        trust = Trust.TRUSTED;
        trusted.run();
        onProgress.run();
      });
    }
  }

  /** Hands new entries to the write-ahead log, to be synced at once. */
  public void write() {
    if (hasUnwritten()) {
      writeLingering();
      ledger.hurry();
    }
  }

  /** Hands new entries to the write-ahead log, to share the next sync or else the next tick's. */
  public void writeLingering() {
    if (hasUnwritten()) {
      writeAfter(written);
      ledger.afterAnySync(onceSynced(onProgress));
    }
  }

  /** Runs {@code action} once all that the copy holds now is on disk. */
  public void afterSync(Runnable action) {
    writeAfter(written);
    awaitSync(action);
  }

  /** Whether a snapshot that ends at {@code point} is ahead of this copy's log. */
  public boolean lacks(LogPoint point) {
    return point.position() > durable && !log.contains(point);
  }

  /** Whether a log that has {@code point} differs from what this copy knows to be durable. */
  public boolean contradicts(LogPoint point) {
    if (point.position() < log.base().position()) {
      return point.epoch() > log.base().epoch();
    }
    return point.position() <= durable && !log.contains(point);
  }

  /** Replaces the copy with the snapshot in the store's staging area. */
  public void install(LogPoint point, Runnable done) {
    Invariant.check(!installing && lacks(point), "snapshot is not ahead of the log");
    installing = true;
    // Entries from here on conflict with a durable one, so they never can be durable themselves.
    // Cut them first, or a crash would leave them looking like the snapshot's continuation.
    truncateAfter(Math.min(log.end(), point.position() - 1));
    afterSync(() -> store.install(shard, point, unlessDropped(() -> installed(point, done))));
  }

  private void installed(LogPoint point, Runnable done) {
    revision++;
    retained.clear();
    log.restartAt(point);
    written = point.position();
    synced = written;
    durable = written;
    folding = written;
    folded = written;
    ledger.append(new LogRecord.Installed(shard, written));
    afterSync(() -> {
      installing = false;
      done.run();
    });
  }

  int shard() {
    return shard;
  }

  /**
   * The next entries for the store, if any. They must be synced here as well as durable, so that
   * the store never runs ahead of a truncation that the write-ahead log might lose.
   */
  Store.@Nullable Fold beginFold(long bytesMax, long now) {
    if (!hasMoreToFold()) {
      return null;
    }
    List<Entry> entries = log.slice(folding, Math.min(durable, synced), bytesMax);
    revision++;
    folding += entries.size();
    foldBeganAt = now;
    ledger.append(new LogRecord.Durable(shard, log.pointAt(folding)));
    return new Store.Fold(
        shard, entries.stream().map(Entry::changes).toList(), log.pointAt(folding));
  }

  long foldBeganAt() {
    return foldBeganAt;
  }

  boolean hasMoreToFold() {
    return !installing && folding < Math.min(durable, synced);
  }

  void endFold(long position) {
    folded = position;
    unlessDropped(onProgress).run();
  }

  /** Grows whenever the entries that a checkpoint would have to copy forward change. */
  long revision() {
    return revision;
  }

  long shelvedBytesToFold() {
    return log.weight(folding, log.shelvedThrough());
  }

  /** It is negative once the owner has written more than its limit. */
  long writableBytes() {
    return writableBytes;
  }

  /** What the entries that are folded, but still in memory, weigh. */
  long retainedInMemory() {
    return log.weight(0, folded);
  }

  /** Writes again all that the store will not have, so that no older record is needed. */
  void copyForward() {
    writeTrust();
    // From the store's end and in order: a restart takes any jump ahead for lost data.
    writeAfter(folding);
    awaitSync(onProgress);
  }

  /** Writes one batch of the entries after {@code after} again, and returns where it ends. */
  long writeBatchAfter(long after) {
    List<Entry> entries = log.slice(after, log.end(), batchBytes);
    ledger.append(new LogRecord.Appended(shard, after, entries));
    return after + entries.size();
  }

  void writeTrust() {
    ledger.append(new LogRecord.TrustChanged(shard, loggedTrust));
  }

  void drop(Runnable done) {
    revision++;
    dropped = true;
    retained.clear();
    ledger.append(new LogRecord.Dropped(shard));
    // In this order, a crash cannot leave a trusted copy with nothing in it.
    ledger.afterSync(() -> store.drop(shard, done));
  }

  private void writeAfter(long position) {
    for (long after = position; after < log.end(); ) {
      after = writeBatchAfter(after);
    }
    written = log.end();
  }

  private void awaitSync(Runnable action) {
    ledger.afterSync(onceSynced(action));
  }

  private Runnable onceSynced(Runnable action) {
    long position = written;
    long truncationsThen = truncations;
    return unlessDropped(() -> {
      // After a truncation, that position holds another entry, which this sync missed.
      if (truncations == truncationsThen) {
        synced = Math.max(synced, position);
      }
      action.run();
    });
  }

  private Runnable unlessDropped(Runnable action) {
    return () -> {
      if (!dropped) {
        action.run();
      }
    };
  }
}
