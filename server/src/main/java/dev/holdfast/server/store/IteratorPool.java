package dev.holdfast.server.store;

import dev.holdfast.server.store.buffer.PrefixFilter;
import java.util.ArrayDeque;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;

/**
 * Lends iterators to scans. Making one costs several times what a short scan does, and the database
 * changes only every few seconds, so they are kept until it does. Any thread may use the pool.
 */
final class IteratorPool {
  private static final int IDLE_MAX = 32;

  private final RocksDB rocks;

  /** These skip each table whose Bloom filter lacks the prefix. */
  private final ArrayDeque<RowIterator> forOnePrefix = new ArrayDeque<>();

  private final ArrayDeque<RowIterator> forAnyRange = new ArrayDeque<>();

  /** Counts the calls of {@link #expire}. */
  private long version;

  /** An iterator that shows every write which had returned before it was borrowed. */
  final class Loan implements AutoCloseable {
    final RowIterator rows;
    private final ArrayDeque<RowIterator> home;
    private final long lentAtVersion;

    private Loan(RowIterator rows, ArrayDeque<RowIterator> home) {
      this.rows = rows;
      this.home = home;
      lentAtVersion = version;
    }

    @Override
    public void close() {
      if (!takeBack(this)) {
        rows.close();
      }
    }
  }

  IteratorPool(RocksDB rocks) {
    this.rocks = rocks;
  }

  /** Lends an iterator for scans that lie within {@code from} and {@code to}. */
  synchronized Loan borrow(byte[] from, byte[] to) {
    boolean isOnePrefix = PrefixFilter.isOnePrefix(from, to);
    ArrayDeque<RowIterator> idle = isOnePrefix ? forOnePrefix : forAnyRange;
    RowIterator rows = idle.poll();
    if (rows == null) {
      var options =
          new ReadOptions()
              .setPrefixSameAsStart(isOnePrefix)
              .setTotalOrderSeek(!isOnePrefix)
              .setBackgroundPurgeOnIteratorCleanup(true);
      rows = new RowIterator(rocks, options);
    }
    return new Loan(rows, idle);
  }

  /** Lends none of the present iterators again: they miss later writes, and keep old tables. */
  void expire() {
    takeIdle().forEach(RowIterator::close);
  }

  private synchronized ArrayDeque<RowIterator> takeIdle() {
    version++;
    var idle = new ArrayDeque<>(forOnePrefix);
    idle.addAll(forAnyRange);
    forOnePrefix.clear();
    forAnyRange.clear();
    return idle;
  }

  private synchronized boolean takeBack(Loan loan) {
    return loan.lentAtVersion == version
        && loan.home.size() < IDLE_MAX
        && loan.home.offerFirst(loan.rows);
  }
}
