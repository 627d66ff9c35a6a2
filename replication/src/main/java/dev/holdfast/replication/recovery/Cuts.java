package dev.holdfast.replication.recovery;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Where a write-ahead log takes entries back, so that a replay knows it before it gets there. */
final class Cuts {
  /** What is kept of a copy that is dropped. */
  static final long DROPPED = -1;

  /** By the record's index, each cut that no later one goes below. */
  private final Map<Integer, NavigableMap<Long, Long>> byShard = new HashMap<>();

  Cuts(FoundDisk disk) {
    long index = 0;
    for (byte[] bytes : disk.records()) {
      switch (LogRecord.decode(bytes)) {
        case LogRecord.Truncated(int shard, long after) -> add(shard, index, after);
        case LogRecord.Dropped(int shard) -> add(shard, index, DROPPED);
        default -> {}
      }
      index++;
    }
  }

  /** The last position of a shard that no record after the one at {@code index} takes back. */
  long keptAfter(int shard, long index) {
    var cuts = byShard.get(shard);
    var next = cuts == null ? null : cuts.higherEntry(index);
    return next == null ? Long.MAX_VALUE : next.getValue();
  }

  private void add(int shard, long index, long after) {
    var cuts = byShard.computeIfAbsent(shard, _ -> new TreeMap<>());
    while (!cuts.isEmpty() && cuts.lastEntry().getValue() >= after) {
      cuts.pollLastEntry();
    }
    cuts.put(index, after);
  }
}
