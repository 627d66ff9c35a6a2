package dev.holdfast.runtime.queue;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;

/** Counts the rows of every lane of a shard, and compares that with what the wake rows say. */
public final class WakeRowAudit {
  private WakeRowAudit() {}

  /** This holds after every entry of the log, but the store must not change meanwhile. */
  public static void check(ShardStore store) {
    var rowCounts = new LinkedHashMap<ObjectAddress, Long>();
    store.scan(
        Layout.WORK,
        Layout.WORK.end(),
        (key, _) -> {
          if (Lane.isInTable(Layout.unqualify(key))) {
            rowCounts.merge(Layout.objectOf(key), 1L, Long::sum);
          }
          return true;
        });
    WakeRows.forEach(
        store,
        0,
        (object, lanes) -> {
          Invariant.check(
              store.get(Layout.qualify(object, Layout.WORK_SUMMARY)) != null,
              object + " has a wake row that a load would not read");
          long described = lanes.stream().mapToLong(lane -> countRows(object, lane)).sum();
          long stored = Objects.requireNonNullElse(rowCounts.remove(object), 0L);
          Invariant.check(
              described == stored,
              object + " has " + stored + " rows of work, and its wake row finds " + described);
        });
    Invariant.check(rowCounts.isEmpty(), "these have work and no wake row: " + rowCounts);
  }

  private static long countRows(ObjectAddress object, Lane lane) {
    String name = object + "'s " + lane.kind() + " " + lane.name();
    Invariant.check(!lane.isEmpty(), name + " is empty, and in the wake row");
    Invariant.check(
        lane.sizeOf(Lane.Table.ENTRIES) == Schedule.countPlaces(lane),
        name + " has not one place for each entry");
    long total = 0;
    for (Lane.Table table : Lane.Table.values()) {
      long found = countRows(lane.table(table));
      Invariant.check(
          found == lane.sizeOf(table),
          name + " has " + found + " rows " + table + ", and counts " + lane.sizeOf(table));
      total += found;
    }
    return total;
  }

  private static long countRows(Index table) {
    long count = 0;
    for (Key from = Index.START; ; ) {
      List<Index.Row> page = table.scan(from, Integer.MAX_VALUE);
      if (page.isEmpty()) {
        return count;
      }
      count += page.size();
      from = page.getLast().key().successor();
    }
  }
}
