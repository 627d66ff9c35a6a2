package dev.holdfast.server.store;

import org.jspecify.annotations.Nullable;

/**
 * Fills a space that no shard points to yet with a snapshot's rows. They come sorted, so they go
 * straight into table files, which the database ingests whole. One thread uses it.
 */
final class Staging {
  private static final long TABLE_BYTES_MAX = 64 << 20;

  private final Database database;
  private final Space space;
  private @Nullable Table table;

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
    // One part is not worth a table, and only the memtable slows down for compactions that lag.
    if (table == null && (isLast || !database.hasRoomForTable())) {
      var batch = new Batch();
      PackedRows.unpack(rows, row -> batch.write(space, row));
      database.write(batch);
      return;
    }
    Table filling =
        table == null ? database.newTable(space.number() + Database.NEW_TABLE_SUFFIX) : table;
    table = filling;
    PackedRows.unpack(rows, row -> filling.write(space, row));
    if (isLast || filling.fileBytes() >= TABLE_BYTES_MAX) {
      filling.finish();
      database.ingest(filling);
      closeTable();
    }
  }

  /** Deletes the table that is being written, if any. What the database has taken stays. */
  void closeTable() {
    if (table != null) {
      database.discard(table);
      table = null;
    }
  }
}
