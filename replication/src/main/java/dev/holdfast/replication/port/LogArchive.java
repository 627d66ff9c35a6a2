package dev.holdfast.replication.port;

import dev.holdfast.replication.log.Entry;
import java.util.List;
import java.util.function.Consumer;

/**
 * Scratch space on disk for applied entries that a lagging replica may still need. No restart keeps
 * it, and any block may be lost: that costs a snapshot, and nothing else. Operations take effect in
 * the order of the calls.
 */
public interface LogArchive {
  /** Saves a block under a number that this run has not used before, and says whether it could. */
  void write(long block, List<Entry> entries, Consumer<Boolean> done);

  /** Gives a block's entries exactly as they were written, or none if the block is lost. */
  void read(long block, Consumer<List<Entry>> done);

  void delete(long block);
}
