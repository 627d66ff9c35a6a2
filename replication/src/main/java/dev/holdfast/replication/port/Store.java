package dev.holdfast.replication.port;

import dev.holdfast.replication.log.LogPoint;
import java.util.List;
import java.util.function.Consumer;

/**
 * Each shard's state, as of the last entry applied into it. Only committed entries get here, so
 * nothing is ever undone.
 *
 * <p>Operations take effect one at a time, each whole, in the order of the calls, and their
 * callbacks keep that order, except that one which waits for the disk may be overtaken by later
 * ones that do not. A crash may lose any suffix of those since the last one that is said to reach
 * the disk. Values named {@code changes} are encoded {@code Changes}.
 */
public interface Store extends StoreReader {
  /** Changes that take a shard's state up to {@code through}. */
  record Apply(int shard, List<byte[]> changes, LogPoint through) {}

  /** Where in which run's write-ahead log a restart must begin to read. */
  record Checkpoint(long run, long offset) {}

  /**
   * Some of a shard's rows, which follow those of the part before.
   *
   * @param rows in a form that only {@link #stage} need understand
   */
  record Part(byte[] rows, boolean isLast) {}

  /**
   * One shard as of one apply, whatever is applied, installed or dropped afterwards. It holds on to
   * disk but not to memory, so it may stay open for as long as a copy takes.
   */
  interface Export {
    /** The last entry whose changes it shows. */
    LogPoint through();

    /** Reads the next rows: at least one if any is left, and then until about {@code bytesMax}. */
    void read(int bytesMax, Consumer<Part> done);

    void close();
  }

  /** Once {@code done} runs, readers see the changes. */
  void apply(List<Apply> applies, Runnable done);

  /** Records {@code checkpoint}, and calls back once it and all before it have reached the disk. */
  void checkpoint(Checkpoint checkpoint, Runnable done);

  /** Opens an export that shows every apply asked for so far, and perhaps later ones. */
  void export(int shard, Consumer<Export> done);

  /** Empties the shard's staging area: a second copy, which no reader sees and no restart keeps. */
  void clearStaging(int shard);

  /** Adds the rows of an export's next {@link Part} to the staging area. It waits for the disk. */
  void stage(int shard, byte[] rows, boolean isLast, Runnable done);

  /** Tells whether what has been staged takes less than half as much disk as the shard does. */
  void isStagingSmall(int shard, Consumer<Boolean> answer);

  /**
   * About how much more the node's disk can take, beyond all that the store has yet to write and
   * what the node needs to stay up. It may be negative. It does not block.
   */
  long roomBytes();

  /**
   * Makes the staging area the shard's state in one step, as applied through {@code through}, and
   * calls back once that has reached the disk. Staging the last part must have called back.
   */
  void install(int shard, LogPoint through, Runnable done);

  /** Forgets the shard and its staging area, and calls back once that has reached the disk. */
  void drop(int shard, Runnable done);
}
