package dev.holdfast.server.store;

import org.jspecify.annotations.Nullable;

/**
 * Fills a space that no shard points to yet with a snapshot's rows. They come sorted, so they go
 * straight into table files, which the database ingests whole. One thread uses it.
 */
final class Staging {
  private static final long TABLE_BYTES_MAX = 64 << 20;

  /** A shard smaller than this is not worth a table, which costs syncs and a compaction. */
  private static final long BATCHED_BYTES_MAX = 2 << 20;

  private final Database database;
  private final Space space;
  private @Nullable TableFile table;
  private long stagedBytes;
  private boolean hasIngested;

  Staging(Database database, Space space) {
    this.database = database;
    this.space = space;
  }

  /** Any thread may ask. */
  Space space() {
    return space;
  }

  /** Once the last part has been added, the database has all the rows. */
  void add(byte[] rows, boolean isLast) {
    stagedBytes += rows.length;
    boolean isSmall = isLast || stagedBytes <= BATCHED_BYTES_MAX;
    // Only the memtable slows down for compactions that lag.
    if (table == null && (isSmall || !database.hasRoomForTable())) {
      var batch = new NativeBatch();
      write(rows, batch);
      database.write(batch);
      return;
    }
    TableFile filling =
        table == null ? database.newTable(space.number() + Database.NEW_TABLE_SUFFIX) : table;
    table = filling;
    write(rows, filling);
    if (isLast || filling.fileBytes() >= TABLE_BYTES_MAX) {
      filling.finish();
      database.ingest(filling);
      hasIngested = true;
      discardTable();
    }
  }

  /** About how much disk it takes. */
  long diskBytes() {
    return database.bytesWithin(space) + (table == null ? 0 : table.fileBytes());
  }

  /** Gives the copy up, and frees its tables, for which no compaction might ever come. */
  void closeTable() {
    discardTable();
    if (hasIngested) {
      database.deleteTablesWithin(space);
    }
  }

  private void discardTable() {
    if (table != null) {
      database.discard(table);
      table = null;
    }
  }

  private void write(byte[] rows, AtomicWrite target) {
    PackedRows.unpack(
        rows,
        row -> {
          database.prefixes().add(row);
          target.write(space, row);
        });
  }
}
