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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one shard, whatever its role: the log, how far that has got on its way to
 * disk and into the store, and whether it is trusted.
 *
 * <pre>base ≤ applied ≤ applying ≤ min(committed, synced);  synced ≤ written ≤ end</pre>
 */
public final class ReplicaLog {

  /** What {@link #limitWrites} is given when writes need yield to nobody. */
  public static final long NO_LIMIT = Long.MAX_VALUE;

  private final int shard;
  private final ShardLog log;
  private final RetainedLog retained;
  private final GroupCommit groupCommit;
  private final Store store;
  private final int batchBytes;
  private final Runnable onProgress;
  private final Consumer<ReplicaLog> onBusy;

  private Trust trust;
  private Trust loggedTrust;
  private long written;
  private long synced;
  private long committed;
  private long applying;
  private long applied;
  private long writableBytes = NO_LIMIT;
  private long truncations;
  private long revision;
  private long applyBeganAt = Long.MIN_VALUE / 2;
  private boolean hasReaders;
  private boolean installing;
  private boolean dropped;
  private boolean isBusy;

  ReplicaLog(
      int shard,
      Recovery.Recovered recovered,
      GroupCommit groupCommit,
      Store store,
      Archiver archiver,
      int batchBytes,
      Runnable onProgress,
      Consumer<ReplicaLog> onBusy) {
    this.shard = shard;
    this.log = recovered.log();
    this.trust = recovered.trust();
    this.loggedTrust = trust;
    this.groupCommit = groupCommit;
    this.store = store;
    this.batchBytes = batchBytes;
    this.onProgress = onProgress;
    this.onBusy = onBusy;
    written = log.end();
    synced = written;
    applied = log.base().position();
    applying = applied;
    committed = applied;
    retained = new RetainedLog(log, archiver, batchBytes, this::markBusy);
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

  public long committed() {
    return committed;
  }

  /** The position that the store will be at when it gets to an operation asked of it now. */
  public long applying() {
    return applying;
  }

  public long applied() {
    return applied;
  }

  public long unappliedBytes() {
    return log.weight(applied, log.end());
  }

  /** While a snapshot is being installed, the log must be neither changed nor reported. */
  public boolean isInstalling() {
    return installing;
  }

  public void append(Entry entry) {
    Invariant.check(!installing, "append during an install");
    revision++;
    markBusy();
    log.append(entry);
    writableBytes -= entry.weight();
  }

  public void truncateAfter(long position) {
    Invariant.check(position >= committed, "a durable entry would be cut off");
    revision++;
    log.truncateAfter(position);
    if (written > position) {
      groupCommit.append(new LogRecord.Truncated(shard, position));
      written = position;
      synced = Math.min(synced, position);
      truncations++;
    }
  }

  public void advanceCommitted(long position) {
    Invariant.check(position <= log.end(), "durable beyond the log's end");
    committed = Math.max(committed, position);
  }

  /** Says whether anybody on this node reads the shard from the store, and so waits for applies. */
  public void setHasReaders(boolean any) {
    hasReaders = any;
  }

  public boolean hasReaders() {
    return hasReaders;
  }

  public void checkInvariants() {
    Invariant.check(log.base().position() <= applied, "an entry was dropped before it was folded");
    Invariant.check(applied <= applying, "folded more than was handed to the store");
    Invariant.check(applying <= Math.min(committed, synced), "folding what may yet be cut off");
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
      groupCommit.append(new LogRecord.TrustChanged(shard, loggedTrust));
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
      groupCommit.hurry();
    }
  }

  /** Hands new entries to the write-ahead log, to share the next sync or else the next tick's. */
  public void writeLingering() {
    if (hasUnwritten()) {
      writeAfter(written);
      groupCommit.afterAnySync(onceSynced(onProgress));
    }
  }

  /** Runs {@code action} once all that the copy holds now is on disk. */
  public void afterSync(Runnable action) {
    writeAfter(written);
    awaitSync(action);
  }

  /** Whether a snapshot that ends at {@code point} is ahead of this copy's log. */
  public boolean lacks(LogPoint point) {
    return point.position() > committed && !log.contains(point);
  }

  /** Whether a log that has {@code point} differs from what this copy knows to be committed. */
  public boolean contradicts(LogPoint point) {
    if (point.position() < log.base().position()) {
      return point.epoch() > log.base().epoch();
    }
    return point.position() <= committed && !log.contains(point);
  }

  /** Replaces the copy with the snapshot in the store's staging area. */
  public void install(LogPoint point, Runnable done) {
    Invariant.check(!installing && lacks(point), "snapshot is not ahead of the log");
    installing = true;
    // Entries from here on conflict with a committed one, so they never can be committed
    // themselves.
    // Cut them first, or a crash would leave them looking like the snapshot's continuation.
    truncateAfter(Math.min(log.end(), point.position() - 1));
    afterSync(() -> store.install(shard, point, unlessDropped(() -> installed(point, done))));
  }

  private void installed(LogPoint point, Runnable done) {
    revision++;
    markBusy();
    retained.clear();
    log.restartAt(point);
    written = point.position();
    synced = written;
    committed = written;
    applying = written;
    applied = written;
    groupCommit.append(new LogRecord.Installed(shard, written));
    afterSync(() -> {
      installing = false;
      done.run();
    });
  }

  void markBusy() {
    if (!isBusy && !dropped) {
      isBusy = true;
      onBusy.accept(this);
    }
  }

  boolean isBusy() {
    return isBusy;
  }

  /** Returns whether the store has the whole log. The copy is then not busy until it changes. */
  boolean tryToRest() {
    isBusy = applied < log.end();
    return !isBusy;
  }

  int shard() {
    return shard;
  }

  /**
   * The next entries for the store, if any. They must be synced here as well as committed, so that
   * the store never runs ahead of a truncation that the write-ahead log might lose.
   */
  Store.@Nullable Apply beginApply(long bytesMax, long now) {
    if (!hasMoreToApply()) {
      return null;
    }
    List<Entry> entries = log.slice(applying, Math.min(committed, synced), bytesMax);
    revision++;
    applying += entries.size();
    applyBeganAt = now;
    groupCommit.append(new LogRecord.Committed(shard, log.pointAt(applying)));
    return new Store.Apply(
        shard, entries.stream().map(Entry::changes).toList(), log.pointAt(applying));
  }

  long applyBeganAt() {
    return applyBeganAt;
  }

  boolean hasMoreToApply() {
    return !installing && applying < Math.min(committed, synced);
  }

  void endApply(long position) {
    applied = position;
    unlessDropped(onProgress).run();
  }

  /** Grows whenever the entries that a checkpoint would have to copy forward change. */
  long revision() {
    return revision;
  }

  long shelvedBytesToApply() {
    return log.weight(applying, log.shelvedThrough());
  }

  /** It is negative once the owner has written more than its limit. */
  long writableBytes() {
    return writableBytes;
  }

  /** What the entries that are applied, but still in memory, weigh. */
  long retainedInMemory() {
    return log.weight(0, applied);
  }

  /** Writes again all that the store will not have, so that no older record is needed. */
  void copyForward() {
    writeTrust();
    // From the store's end and in order: a restart takes any jump ahead for lost data.
    writeAfter(applying);
    awaitSync(onProgress);
  }

  /** Writes one batch of the entries after {@code after} again, and returns where it ends. */
  long writeBatchAfter(long after) {
    List<Entry> entries = log.slice(after, log.end(), batchBytes);
    groupCommit.append(new LogRecord.Appended(shard, after, entries));
    return after + entries.size();
  }

  void writeTrust() {
    groupCommit.append(new LogRecord.TrustChanged(shard, loggedTrust));
  }

  void drop(Runnable done) {
    revision++;
    dropped = true;
    retained.clear();
    groupCommit.append(new LogRecord.Dropped(shard));
    // In this order, a crash cannot leave a trusted copy with nothing in it.
    groupCommit.afterSync(() -> store.drop(shard, done));
  }

  private void writeAfter(long position) {
    for (long after = position; after < log.end(); ) {
      after = writeBatchAfter(after);
    }
    written = log.end();
  }

  private void awaitSync(Runnable action) {
    groupCommit.afterSync(onceSynced(action));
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
