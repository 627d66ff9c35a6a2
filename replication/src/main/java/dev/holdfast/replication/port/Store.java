package dev.holdfast.replication.port;

import dev.holdfast.replication.log.LogPoint;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Each shard's state, as of the last entry folded into it. Only durable entries get here, so
 * nothing is ever undone.
 *
 * <p>Operations take effect one at a time, each whole, in the order of the calls, and their
 * callbacks keep that order, except that one which waits for the disk may be overtaken by later
 * ones that do not. A crash may lose any suffix of those since the last one that is said to reach
 * the disk. Values named {@code changes} are encoded {@code Changes}.
 */
public interface Store extends StoreReader {
  /** Changes that take a shard's state up to {@code through}. */
  record Fold(int shard, List<byte[]> changes, LogPoint through) {}

  /** Where in which run's write-ahead log a restart must begin to read. */
  record Checkpoint(long run, long offset) {}

  /**
   * Some of a shard's keys, as puts.
   *
   * @param next the first key that did not fit, or null if there is none
   */
  record Chunk(byte[] changes, byte @Nullable [] next) {}

  /** Once {@code done} runs, readers see the changes. */
  void fold(List<Fold> folds, Runnable done);

  /** Records {@code checkpoint}, and calls back once it and all before it have reached the disk. */
  void checkpoint(Checkpoint checkpoint, Runnable done);

  /** Reads keys from {@code from} on: at least one, and then until about {@code bytesMax}. */
  void readChunk(int shard, byte[] from, int bytesMax, Consumer<Chunk> done);

  /** Empties the shard's staging area: a second copy, which no reader sees and no restart keeps. */
  void clearStaging(int shard);

  void stage(int shard, List<byte[]> changes, Runnable done);

  /**
   * Makes the staging area the shard's state in one step, as folded through {@code through}, and
   * calls back once that has reached the disk.
   */
  void install(int shard, LogPoint through, Runnable done);

  /** Forgets the shard and its staging area, and calls back once that has reached the disk. */
  void drop(int shard, Runnable done);
}
