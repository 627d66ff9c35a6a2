package dev.holdfast.runtime.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.state.Origin;

/**
 * A shard that waits for its part of a backup, for one tenure. It runs no turn, timer or call. The
 * data goes through its log like any other write, so a restore needs no rules of its own for disks
 * or takeovers. For the loop only.
 *
 * <p>It opens only after this one tenure has logged every chunk. What an earlier tenure logged may
 * have gone with an accepted loss, whereas a log that has a tenure's last entry has all before it.
 */
public final class SealedShard {
  private final Ownership tenure;
  private final Runnable onRestored;
  private long lastEntry = Long.MAX_VALUE;
  private int chunksLogged;
  private boolean finished;
  private boolean restored;
  private boolean fenced;

  SealedShard(Ownership tenure, Runnable onRestored) {
    this.tenure = tenure;
    this.onRestored = onRestored;
  }

  /** Returns whether it still takes data. Data that came any later could overwrite a turn's. */
  public boolean isLoading() {
    return !fenced && !finished;
  }

  /** Returns whether the log can take another entry now. */
  public boolean hasRoom() {
    return tenure.hasRoomForNewWrites();
  }

  /** Returns whether this tenure has logged the first {@code count} chunks of the backup. */
  public boolean hasChunks(int count) {
    return chunksLogged >= count;
  }

  /**
   * Logs one chunk of encoded {@code Changes}, and returns its position. It must {@linkplain
   * #hasChunks have} those before it. Repeating one does no harm.
   */
  public long load(int chunk, byte[] changes) {
    Invariant.check(hasChunks(chunk), "a chunk of a backup came before an earlier one");
    long position = append(changes);
    chunksLogged = Math.max(chunksLogged, chunk + 1);
    return position;
  }

  /** Logs that all the chunks are there, after which any owner serves it. Returns that position. */
  public long finish(int chunks, Origin origin) {
    Invariant.check(hasChunks(chunks), "a shard was opened without all of its backup");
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
    finishWith(origin.toEmptyingEntry(tenure.epoch()));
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

  private long append(byte[] entry) {
    Invariant.check(isLoading(), "a backup's data reached a shard that is not sealed");
    return tenure.append(entry);
  }

  private long finishWith(byte[] entry) {
    lastEntry = append(entry);
    finished = true;
    return lastEntry;
  }
}
