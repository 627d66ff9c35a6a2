package dev.holdfast.replication.port;

import java.util.Optional;

/**
 * The proof of rule D2, kept in the machine's volatile run folder. It must outlive the process, and
 * must not outlive a reboot or travel with a copy of the data folder.
 */
public interface MarkFile {
  /**
   * How far a run's log was synced when it last acknowledged anything.
   *
   * @param vouches false if the mark may itself be old, so that it can only show a disk to be older
   */
  record Mark(long run, long syncedEnd, boolean vouches) {
    public Mark(long run, long syncedEnd) {
      this(run, syncedEnd, true);
    }
  }

  /** The last mark written since the machine booted, if any. */
  Optional<Mark> read();

  /** Takes effect before it returns, whole or not at all. Called after every sync. */
  void write(Mark mark);
}
