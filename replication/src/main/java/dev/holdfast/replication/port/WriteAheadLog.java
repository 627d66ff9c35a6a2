package dev.holdfast.replication.port;

/**
 * The node's one log, shared by all its shards. Each run of the node writes a log of its own, whose
 * offsets start at 0. The previous run's is read once, at start (see {@link Store.Checkpoint}).
 */
public interface WriteAheadLog {
  /** Queues a record of up to {@link Network#FRAME_BYTES_MAX}, and owns the array from then on. */
  void append(byte[] record);

  /** The offset that the next record will have. It grows by at most about each record's size. */
  long end();

  /** Starts syncing, and calls back once all appended so far is on disk. Callbacks keep order. */
  void sync(Runnable synced);

  /** Lets go of earlier runs' logs, and of this one before {@code offset}, for reuse. */
  void trim(long offset);
}
