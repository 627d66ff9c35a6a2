package dev.holdfast.simulator.disk;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.Reapply;
import dev.holdfast.replication.recovery.RunNote;
import dev.holdfast.simulator.core.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All that a node stores. It outlives the process, and can be copied, put back and damaged. */
public final class DataFolder {
  private final long id;
  private final TreeMap<Long, LogFile> logsByRun = new TreeMap<>();
  private final List<Consumer<StoreContents>> unflushed = new ArrayList<>();
  private StoreContents flushed = new StoreContents();
  private long flushedWrites;
  private long notedRun;
  private long receipt;
  private Generation receiptFrom = Generation.FIRST;
  private boolean unlucky;
  private Generation promised = Generation.FIRST;
  private @Nullable Survivors survivors;

  public DataFolder(long id) {
    this.id = id;
  }

  public long id() {
    return id;
  }

  public Generation promised() {
    return promised;
  }

  public void promise(Generation generation) {
    promised = generation;
  }

  public RunNote runNote() {
    return new RunNote(id, notedRun);
  }

  public void noteRun(long run) {
    notedRun = run;
  }

  /** D7: how many notes of the node's progress this generation is known to have taken. */
  public long receipt(Generation generation) {
    return generation.equals(receiptFrom) ? receipt : 0;
  }

  public void keepReceipt(Generation generation, long notes) {
    receiptFrom = generation;
    receipt = notes;
  }

  /** What a starting node finds. Like the real reader, this first syncs what is there (D5). */
  public FoundDisk open() {
    flushStore(storeWrites());
    logsByRun.values().forEach(log -> log.markSynced(log.end()));
    Store.Checkpoint from = flushed.checkpoint();
    if (from == null) {
      return new FoundDisk(null, flushed.applied(), List.of(), 0, false);
    }
    LogFile log = logsByRun.get(from.run());
    if (log == null || log.end() < from.offset()) {
      return new FoundDisk(from, flushed.applied(), List.of(), from.offset(), true);
    }
    List<byte[]> records = log.between(from.offset(), log.end());
    return new FoundDisk(
        from,
        flushed.applied(),
        records,
        log.end(),
        log.isDamagedFrom(from.offset()),
        new FakeShelf());
  }

  /** What a node starts from, once it has applied all that its log shows to be committed (D8). */
  public FoundDisk reapply() {
    FoundDisk found =
        Reapply.into(applies -> writeStore(contents -> contents.apply(applies)), open());
    flushStore(storeWrites());
    return found;
  }

  /** How much write-ahead log the folder holds. */
  public long logBytes() {
    return logsByRun.values().stream().mapToLong(LogFile::keptBytes).sum();
  }

  /** What would still be here after the worst power cut. */
  public Survivors survivors() {
    Store.Checkpoint from = flushed.checkpoint();
    if (survivors == null) {
      survivors = new Survivors(flushed.applied(), from == null ? 0 : from.offset());
    }
    LogFile log = from == null ? null : logsByRun.get(from.run());
    if (log != null) {
      survivors.readOn(log);
    }
    return survivors;
  }

  /** From now on, a crash leaves nothing to chance. */
  public void loseAllUnsyncedInCrashes() {
    unlucky = true;
  }

  /** Drops a random part of what was not synced, and returns whether the log lost anything. */
  public boolean crash(Dice dice) {
    boolean worst = dice.chance(0.5) || unlucky;
    unflushed.subList(worst ? 0 : dice.between(0, unflushed.size()), unflushed.size()).clear();
    boolean lost = false;
    for (LogFile log : logsByRun.values()) {
      lost |= log.cutAt(worst ? log.synced() : dice.between(log.synced(), log.end()));
    }
    return lost;
  }

  /** A copy as of this instant, such as a snapshot of the volume gives. */
  public DataFolder image() {
    var image = new DataFolder(id);
    image.promised = promised;
    image.notedRun = notedRun;
    image.keepReceipt(receiptFrom, receipt);
    image.flushed = flushed.copy();
    image.unflushed.addAll(unflushed);
    logsByRun.forEach((run, log) -> image.logsByRun.put(run, log.copy()));
    return image;
  }

  /**
   * Destroys synced records of the log that the next start will read.
   *
   * @param visibly as by a flipped bit; otherwise as by a cut file, which looks like a torn tail
   */
  public void damageLog(Dice dice, boolean visibly) {
    flushStore(storeWrites());
    Store.Checkpoint from = flushed.checkpoint();
    LogFile log = from == null ? null : logsByRun.get(from.run());
    if (from != null && log != null && log.end() > from.offset()) {
      log.cutAt(dice.between(from.offset(), log.end() - 1));
      if (visibly) {
        log.markVisiblyCut();
      }
    }
  }

  /** Puts back the store alone, as a careless restore or a cut manifest would. */
  public void takeStoreFrom(DataFolder older) {
    flushed = older.flushed.copy();
    unflushed.clear();
    survivors = null;
  }

  public void takeLogsFrom(DataFolder older) {
    deleteLogs();
    older.logsByRun.forEach((run, log) -> logsByRun.put(run, log.copy()));
  }

  public void deleteLogs() {
    logsByRun.clear();
    survivors = null;
  }

  LogFile startLog(long run) {
    var log = new LogFile();
    logsByRun.put(run, log);
    return log;
  }

  void deleteLogsBefore(long run) {
    logsByRun.headMap(run).clear();
  }

  StoreContents readStore() {
    return flushed.copy();
  }

  void writeStore(Consumer<StoreContents> operation) {
    unflushed.add(operation);
  }

  long storeWrites() {
    return flushedWrites + unflushed.size();
  }

  void flushStore(long writes) {
    var due = unflushed.subList(0, (int) (writes - flushedWrites));
    due.forEach(operation -> operation.accept(flushed));
    due.clear();
    flushedWrites = writes;
    survivors = null;
  }

  boolean isSynced(Store.Checkpoint point) {
    LogFile log = logsByRun.get(point.run());
    return log != null && log.synced() >= point.offset();
  }
}
