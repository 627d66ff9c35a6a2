package dev.holdfast.replication.copy;

import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.port.LogArchive;
import java.util.List;
import java.util.function.Consumer;

/** The archive as the shards share it: it numbers their blocks, and counts the writes under way. */
final class Archiver {
  private final LogArchive archive;
  private long blocks;
  private int writing;

  Archiver(LogArchive archive) {
    this.archive = archive;
  }

  /** Whether some blocks are still in memory, on their way to the disk. */
  boolean isWriting() {
    return writing > 0;
  }

  /** Returns the block's number. {@code onLost} runs later, if the block cannot be saved. */
  long write(List<Entry> entries, Runnable onLost) {
    writing++;
    archive.write(
        ++blocks,
        entries,
        isSaved -> {
          writing--;
          if (!isSaved) {
            onLost.run();
          }
        });
    return blocks;
  }

  void read(long block, Consumer<List<Entry>> done) {
    archive.read(block, done);
  }

  void delete(long block) {
    archive.delete(block);
  }
}
