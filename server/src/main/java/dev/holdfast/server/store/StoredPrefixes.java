package dev.holdfast.server.store;

import static dev.holdfast.replication.port.StoreReader.PREFIX_BYTES;

import dev.holdfast.server.store.buffer.PrefixFilter;
import dev.holdfast.server.store.buffer.Row;
import java.util.function.BooleanSupplier;
import org.rocksdb.RocksIterator;

/**
 * A Bloom filter of the key prefixes in the database, so that reading an object which does not
 * exist is one probe. RocksDB would ask a filter in each of its levels and newest tables.
 *
 * <p>It says "no" only once a scan has added what earlier runs wrote. It forgets nothing until the
 * next start, so too many objects only make it say "maybe" more often. Any thread may use it.
 */
final class StoredPrefixes {
  /** At two bytes each, they take a 256th of the heap. */
  private static final int EXPECTED =
      Math.clamp(Runtime.getRuntime().maxMemory() / 512, 1, 1 << 24);

  private final PrefixFilter filter = new PrefixFilter(EXPECTED);
  private volatile boolean isComplete;

  /** The scan's own. */
  private int scanned;

  /** Returns false only if the database has no key from {@code from} to {@code to}, inclusive. */
  boolean mayHave(byte[] from, byte[] to) {
    return !isComplete || filter.mayHave(from, to);
  }

  /** To be called before any reader can need the row from the database. */
  void add(Row row) {
    filter.add(row);
  }

  /** Adds the prefixes that {@code database} has. It gives up on more than the filter can use. */
  void scan(Database database, BooleanSupplier isClosing) {
    isComplete =
        !database.iterate(
            Space.CATALOG.end(),
            Space.UNUSED.start(),
            null,
            at -> {
              addAndSkip(at);
              return ++scanned <= 2 * EXPECTED && !isClosing.getAsBoolean();
            });
  }

  /** Adds the iterator's key, and moves it past the other keys that have that prefix. */
  private void addAndSkip(RocksIterator at) {
    byte[] key = at.key();
    var row = new Row();
    row.setKey(0, key, Space.PREFIX_BYTES, key.length - Space.PREFIX_BYTES);
    add(row);
    if (row.keyLength() < PREFIX_BYTES) {
      at.next();
    } else {
      at.seek(Space.pastPrefix(key, Space.PREFIX_BYTES + PREFIX_BYTES));
    }
  }
}
