package dev.holdfast.server.disk;

import dev.holdfast.replication.log.ChangeReader;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.LogRecord;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;

/**
 * Tells whether a folder of format 6 was written before that format was released (see {@link
 * Layout#isOfAPreRelease}). An object's first row gives that away, so a sample is enough.
 */
final class PreReleaseRows {
  static final int FORMAT = 6;

  private static final int SAMPLE_ROWS = 16;

  private int sampled;
  private boolean isFound;

  private PreReleaseRows() {}

  static boolean areOn(FoundDisk disk, StoreReader store) {
    var rows = new PreReleaseRows();
    for (int shard : disk.applied().keySet()) {
      if (rows.sampled < SAMPLE_ROWS) {
        store.scan(
            shard, Layout.STATE.bytes(), Layout.STATE.end().bytes(), (key, _) -> rows.sample(key));
      }
    }
    return rows.sampled > 0 ? rows.isFound : areInLogOf(disk);
  }

  private boolean sample(byte[] key) {
    isFound |= Layout.isOfAPreRelease(new Key(key));
    return ++sampled < SAMPLE_ROWS;
  }

  private static boolean areInLogOf(FoundDisk disk) {
    for (byte[] bytes : disk.records()) {
      if (LogRecord.decode(bytes) instanceof LogRecord.Appended appended
          && appended.entries().stream().anyMatch(PreReleaseRows::areIn)) {
        return true;
      }
    }
    return false;
  }

  private static boolean areIn(Entry entry) {
    for (var change = new ChangeReader(entry.changes()); change.next(); ) {
      if (!change.isDeleteRange() && Layout.isOfAPreRelease(new Key(change.key()))) {
        return true;
      }
    }
    return false;
  }
}
