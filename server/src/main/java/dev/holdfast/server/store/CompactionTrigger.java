package dev.holdfast.server.store;

import java.util.concurrent.atomic.LongAdder;

/**
 * Decides how many new tables gather before a compaction. Each spans all keys, so a compaction
 * rewrites the whole level below, however few there are. But until then each read must ask them
 * all. So only a store that writes much and reads little waits. See
 * journal/what-the-store-costs.md.
 */
final class CompactionTrigger {
  static final int FEW_TABLES = 4;
  static final int MANY_TABLES = 12;

  /** Waiting costs a read about what it saves on this many written rows. */
  private static final int ROWS_PER_READ = 32;

  /** A store that writes less saves nothing that matters, and should be ready for readers. */
  private static final int ROWS_PER_SECOND_MIN = 5_000;

  private static final int SECONDS_AVERAGED = 16;

  private final LongAdder reads = new LongAdder();
  private final LongAdder rows = new LongAdder();

  /** The rows written in a second, less those that its reads outweigh. */
  private double meanSurplus;

  /** For any thread. */
  void onRead() {
    reads.increment();
  }

  /** For any thread. */
  void onWritten(int count) {
    rows.add(count);
  }

  /** Returns the number of tables. One thread asks, once a second. */
  int review() {
    long surplus = rows.sumThenReset() - ROWS_PER_READ * reads.sumThenReset();
    meanSurplus += (surplus - meanSurplus) / SECONDS_AVERAGED;
    return meanSurplus >= ROWS_PER_SECOND_MIN ? MANY_TABLES : FEW_TABLES;
  }
}
