package dev.holdfast.runtime.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.Tenure;
import dev.holdfast.runtime.state.Origin;

/**
 * A shard that waits for its part of a backup, for one tenure. It runs no turn, timer or call. The
 * data goes through its log like any other write, so a restore needs no rules of its own for disks
 * or takeovers. For the loop only.
 */
public final class SealedShard {
  private final Tenure tenure;
  private final Runnable onRestored;
  private long lastEntry = Long.MAX_VALUE;
  private boolean finished;
  private boolean restored;
  private boolean fenced;

  SealedShard(Tenure tenure, Runnable onRestored) {
    this.tenure = tenure;
    this.onRestored = onRestored;
  }

  /** Returns whether it still takes data. Data that came any later could overwrite a turn's. */
  public boolean isLoading() {
    return !fenced && !finished;
  }

  /** Returns whether the log can take another entry now. */
  public boolean hasRoom() {
    return tenure.hasRoom();
  }

  /** Logs encoded {@code Changes}, and returns their position. Repeating some does no harm. */
  public long load(byte[] changes) {
    Invariant.check(isLoading(), "a backup's data reached a shard that is not sealed");
    return tenure.append(changes);
  }

  /** Logs that all the data is there, after which any owner serves it. Returns that position. */
  public long finish(Origin origin) {
    return finishWith(origin.toEntry());
  }

  /** Returns whether the tenure is over. */
  public boolean isFenced() {
    return fenced;
  }

  /** Returns whether an entry is durable. It must not be asked once the shard is fenced. */
  public boolean isDurable(long position) {
    return tenure.durable() >= position;
  }

  /** Opens the shard without the backup. Whatever part of that it still has is deleted. */
  void finishEmpty(Origin origin) {
    finishWith(origin.toEmptyingEntry());
  }

  void advanced() {
    if (!restored && tenure.folded() >= lastEntry) {
      restored = true;
      onRestored.run();
    }
  }

  void fence() {
    fenced = true;
  }

  private long finishWith(byte[] entry) {
    lastEntry = load(entry);
    finished = true;
    return lastEntry;
  }
}
