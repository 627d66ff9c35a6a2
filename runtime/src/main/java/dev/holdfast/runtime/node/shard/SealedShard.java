package dev.holdfast.runtime.node.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.state.Origin;

/**
 * A shard that waits for its part of a backup, for one ownership. It runs no turn, timer or call.
 * The data goes through its log like any other write, so a restore needs no rules of its own for
 * disks or takeovers. For the loop only.
 *
 * <p>It opens only after this one ownership has logged every chunk. What an earlier ownership
 * logged may have gone with an accepted loss, whereas a log that has an ownership's last entry has
 * all before it.
 */
public final class SealedShard {
  private final Ownership ownership;
  private final Runnable onRestored;
  private long lastEntry = Long.MAX_VALUE;
  private int chunksLogged;
  private boolean finished;
  private boolean restored;
  private boolean fenced;

  SealedShard(Ownership ownership, Runnable onRestored) {
    this.ownership = ownership;
    this.onRestored = onRestored;
  }

  /** Returns whether it still takes data. Data that came any later could overwrite a turn's. */
  public boolean isLoading() {
    return !fenced && !finished;
  }

  /** Returns whether the log can take another entry now. */
  public boolean hasRoom() {
    return ownership.hasRoomForNewWrites();
  }

  /** Returns how many chunks this ownership has logged. */
  public int chunksLogged() {
    return chunksLogged;
  }

  /** Returns whether this ownership has logged the first {@code count} chunks of the backup. */
  public boolean hasChunks(int count) {
    return chunksLogged >= count;
  }

  /**
   * Logs one chunk of encoded {@code Changes}, and returns its position. It must {@linkplain
   * #hasChunks have} those before it. Repeating one does no harm.
   */
  public long load(int chunk, byte[] changes) {
    Invariant.check(hasChunks(chunk), "a chunk of a backup came before an earlier one");
    if (chunksLogged == 0) {
      // What an earlier owner loaded is not known to be as the backup has it.
      append(Origin.deletingAll().toBytes());
    }
    long position = append(changes);
    chunksLogged = Math.max(chunksLogged, chunk + 1);
    return position;
  }

  /** Logs that all the chunks are there, after which any owner serves it. Returns that position. */
  public long finish(int chunks, Origin origin) {
    Invariant.check(hasChunks(chunks), "a shard was opened without all of its backup");
    return finishWith(origin.toEntry());
  }

  /** Returns whether the ownership is over. */
  public boolean isFenced() {
    return fenced;
  }

  /** Returns whether an entry is committed. It must not be asked once the shard is fenced. */
  public boolean isCommitted(long position) {
    return ownership.committed() >= position;
  }

  /** Opens the shard without the backup. Whatever part of that it still has is deleted. */
  void finishEmpty(Origin origin) {
    finishWith(origin.toEmptyingEntry(ownership.epoch()));
  }

  void advanced() {
    if (!restored && ownership.applied() >= lastEntry) {
      restored = true;
      onRestored.run();
    }
  }

  void fence() {
    fenced = true;
  }

  private long append(byte[] entry) {
    Invariant.check(isLoading(), "a backup's data reached a shard that is not sealed");
    return ownership.append(entry);
  }

  private long finishWith(byte[] entry) {
    lastEntry = append(entry);
    finished = true;
    return lastEntry;
  }
}
