package dev.holdfast.runtime.backup.upload;

/**
 * Keeps on a node's disk a time after all that it has vouched for. An idle shard's log lacks that
 * time, so after an outage a slow clock would date new writes into moments that the backup has.
 */
public interface TimeNote {
  /** Returns what the node's last run saved, or 0. It does not block. */
  long found();

  /** It blocks. A disk that fails must not keep a file from the backup, so that is not reported. */
  void save(long millis);

  /** Has the next run find at least this time, until another call replaces it. It blocks. */
  void saveForNow(long millis);

  /** Keeps the next run from finding what this one found. It blocks. */
  void dropFound();
}
