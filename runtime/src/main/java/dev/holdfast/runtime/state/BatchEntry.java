package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An object's log entry, as its scans read it until the store has it. Its changes lie in one run
 * for each table, so a scan passes over nearly all of them with a look at each run's bounds.
 */
public final class BatchEntry {
  private static final long RUN_BYTES = 160;

  /** The very array that the log holds, so it is nothing more for the collector to keep. */
  private final byte[] changes;

  private final List<Run> runs;

  /** The changes from offset {@code start} up to {@code end}, and the bounds of their keys. */
  record Run(Key least, Key greatest, int start, int end) {}

  BatchEntry(byte[] changes, List<Run> runs) {
    this.changes = changes;
    this.runs = runs;
  }

  long weightBytes() {
    return changes.length + RUN_BYTES * runs.size();
  }

  /** Visits the writes from {@code from} up to but not {@code to}. A null value is a deletion. */
  void forEachIn(Key from, Key to, BiConsumer<Key, byte @Nullable []> visitor) {
    for (Run run : runs) {
      if (run.least.isBelow(to) && !run.greatest.isBelow(from)) {
        Changes.readBetween(
            changes,
            run.start,
            run.end,
            from.bytes(),
            to.bytes(),
            (key, value) -> visitor.accept(new Key(key), value));
      }
    }
  }
}
