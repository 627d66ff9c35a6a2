package dev.holdfast.server.store;

import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.server.store.buffer.MergingCursor;
import dev.holdfast.server.store.buffer.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes out one space's buffered rows, in the order of their keys.
 *
 * <p>Most tombstones are for rows that the database never had, such as calls that were answered
 * within a second, but a change does not say what it replaces. Such rows are neighbours, so one
 * seek can show that all the tombstones in a group of rows are needless.
 */
final class Drain {
  /** A seek costs as much as writing about this many tombstones. */
  private static final int TOMBSTONES_MIN = 128;

  /** One stored row among a group's keys makes all of its tombstones necessary. */
  private static final int TOMBSTONES_MAX = 2048;

  private final Space space;
  private final AtomicWrite target;
  private final Database database;

  /** Begins with a tombstone, and lasts while at least half of its rows are tombstones. */
  private final List<Held> group = new ArrayList<>();

  private int tombstones;
  private int written;

  private record Held(byte[] key, byte @Nullable [] value) {}

  Drain(Space space, AtomicWrite target, Database database) {
    this.space = space;
    this.target = target;
    this.database = database;
  }

  /** Returns how many of the rows had to be written. */
  int writeAll(MergingCursor rows) {
    while (rows.next()) {
      Row row = rows.row();
      if (rows.sharedBytes() < StoreReader.PREFIX_BYTES) {
        database.prefixes().add(row);
      }
      if (row.isTombstone() || group.size() < 2 * tombstones) {
        group.add(new Held(row.key(), row.value()));
        if (row.isTombstone() && ++tombstones == TOMBSTONES_MAX) {
          endGroup();
        }
      } else {
        endGroup();
        target.write(space, row);
        written++;
      }
    }
    endGroup();
    return written;
  }

  private void endGroup() {
    if (group.isEmpty()) {
      return;
    }
    boolean areNeedless = tombstones >= TOMBSTONES_MIN && databaseLacksGroup();
    for (Held row : group) {
      if (row.value != null || !areNeedless) {
        target.write(space, row.key, row.value);
        written++;
      }
    }
    group.clear();
    tombstones = 0;
  }

  private boolean databaseLacksGroup() {
    Held last =
        group.reversed().stream().filter(row -> row.value == null).findFirst().orElseThrow();
    return database.surelyLacks(
        space.qualify(group.getFirst().key), space.qualify(last.key), tombstones);
  }
}
