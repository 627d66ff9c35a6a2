package dev.holdfast.server.store.buffer;

import dev.holdfast.replication.log.ChangeReader;
import dev.holdfast.replication.port.StoreReader;
import java.util.List;

/**
 * Sorts entries' changes into runs, and adds those to a {@link WriteBuffer}. It is for one thread,
 * and reuses its arrays, which are small enough to stay in the processor's cache.
 */
public final class ChangeSorter {
  private static final int CHANGES_MAX = 1 << 15;
  private static final int KEY_BYTES_MAX = 2 << 20;
  private static final int PREFETCH_ROWS = 64;

  private final KeySort keys = new KeySort(CHANGES_MAX);
  private final RunWriter writer = new RunWriter();
  private final Row row = new Row();

  // Where the value of each of the keys lies.
  private final int[] entryIndexes = new int[CHANGES_MAX];
  private final int[] valueStarts = new int[CHANGES_MAX];
  private final int[] valueLengths = new int[CHANGES_MAX];

  private long changes;

  /** Keeps the compiler from dropping the loads of {@link #prefetchValues}. */
  @SuppressWarnings("unused")
  private int touched;

  /** Returns how many changes it has been given in all. */
  public long changes() {
    return changes;
  }

  /**
   * Returns {@code buffer} as the encoded changes in {@code entries} leave it, and notes their keys
   * in {@code changed}.
   */
  public WriteBuffer apply(WriteBuffer buffer, List<byte[]> entries, PrefixFilter changed) {
    WriteBuffer result = buffer;
    KeyRanges deleted = KeyRanges.NONE;
    for (int entry = 0; entry < entries.size(); entry++) {
      var change = new ChangeReader(entries.get(entry));
      while (change.next()) {
        changes++;
        // A run's ranges apply only to older runs, so the deletion of a range begins a new one.
        if (change.isDeleteRange() || isFull()) {
          result = endRun(result, entries, deleted, changed);
          deleted = KeyRanges.NONE;
        }
        if (change.isDeleteRange()) {
          deleted = KeyRanges.of(change.key(), change.rangeEnd());
          changed.addRange(change.key(), change.rangeEnd());
        } else {
          int index = keys.add(change);
          entryIndexes[index] = entry;
          valueStarts[index] = change.valueStart();
          valueLengths[index] = change.isDelete() ? Row.TOMBSTONE : change.valueLength();
        }
      }
    }
    return endRun(result, entries, deleted, changed);
  }

  private boolean isFull() {
    return keys.count() == CHANGES_MAX || keys.bytes() >= KEY_BYTES_MAX;
  }

  private WriteBuffer endRun(
      WriteBuffer buffer, List<byte[]> entries, KeyRanges deleted, PrefixFilter changed) {
    if (keys.count() == 0 && deleted.isEmpty()) {
      return buffer;
    }
    int[] order = keys.sort();
    writer.begin(keys.count());
    int shared = 0;
    for (int rank = 0; rank < keys.count(); rank++) {
      if (rank % PREFETCH_ROWS == 0) {
        prefetchValues(entries, order, rank);
      }
      int index = order[rank];
      boolean isLast = rank + 1 == keys.count();
      int sharedWithNext = isLast ? 0 : keys.sharedBytes(index, order[rank + 1]);
      // The sort is stable, so the last of equal keys has the latest change.
      if (isLast || sharedWithNext < keys.length(order[rank + 1])) {
        keys.copyKey(index, shared, row);
        row.setValue(entries.get(entryIndexes[index]), valueStarts[index], valueLengths[index]);
        writer.add(row, shared);
        if (shared < StoreReader.PREFIX_BYTES) {
          changed.add(row);
        }
        shared = sharedWithNext;
      }
    }
    keys.clear();
    return buffer.with(writer.finish(deleted, 0), writer);
  }

  /** Touches the values of the next rows in a tight loop, so that their cache misses overlap. */
  private void prefetchValues(List<byte[]> entries, int[] order, int fromRank) {
    for (int rank = fromRank; rank < Math.min(fromRank + PREFETCH_ROWS, keys.count()); rank++) {
      int index = order[rank];
      if (valueLengths[index] > 0) {
        byte[] entry = entries.get(entryIndexes[index]);
        int start = valueStarts[index];
        touched += entry[start] + entry[start + valueLengths[index] - 1];
      }
    }
  }
}
