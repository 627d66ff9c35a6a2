package dev.holdfast.runtime.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores, for each map that has had many removals, a key below which it is empty. The store keeps a
 * tombstone of each removal for a while, and without a floor each load of a queue would step over
 * them all.
 *
 * <p>E1: the turn that puts a key below a floor lowers it. E2: raising one only saves work, and one
 * removal in some dozens does it. That is chosen by its key's hash and not by a count, which an
 * object that is often evicted would never reach.
 */
final class Floors {
  private static final int REMOVALS_PER_RAISE = 64;

  private final Tables tables;
  private final Writes written;
  private final KeyHash hash;

  /** The keys whose removal in the present turn is to raise their map's floor. */
  private final List<Key> chosen = new ArrayList<>();

  /** The prefix of each map that has a floor, or had one in a turn that was undone. */
  private final List<Key> floored = new ArrayList<>();

  Floors(Tables tables, Writes written, KeyHash hash) {
    this.tables = tables;
    this.written = written;
    this.hash = hash;
  }

  /** Tells the tables of an object that has just been loaded what lies below its floors. */
  void load() {
    for (var row : tables.scan(Layout.FLOORS, Layout.FLOORS.end(), Integer.MAX_VALUE).list()) {
      Key map = new Key(row.getKey().bytesAfter(Layout.FLOORS));
      tables.knownEmpty(map, map.raw(row.getValue()));
      floored.add(map);
    }
  }

  /** Within a turn: comes before each write of a map's entry. */
  void beforeWrite(Key key, byte @Nullable [] value) {
    if (value == null) {
      if (hash.of(key) % REMOVALS_PER_RAISE == 0 && tables.holds(key)) {
        chosen.add(key);
      }
      return;
    }
    for (int i = 0; i < floored.size(); i++) {
      Key map = floored.get(i);
      Key floor = key.startsWith(map) ? floorOf(map) : null;
      if (floor != null && key.isBelow(floor)) {
        write(map, key);
      }
    }
  }

  /** Ends a turn that wrote. It reads no map from the store. */
  void raise() {
    for (Key removed : chosen) {
      Key map = Layout.tableOf(removed);
      Key bound = tables.knownFrom(map).min(removed);
      List<Map.Entry<Key, byte[]>> first = written.scan(map, bound, 1).list();
      Key floor = first.isEmpty() ? bound : first.getFirst().getKey();
      Key stored = floorOf(map);
      if (stored == null || stored.isBelow(floor)) {
        write(map, floor);
      }
    }
  }

  /** Has the present turn's removals so far raise no floor. */
  void reset() {
    Scratch.empty(chosen);
  }

  private @Nullable Key floorOf(Key map) {
    byte[] floor = written.get(Layout.FLOORS.then(map));
    return floor == null ? null : map.raw(floor);
  }

  private void write(Key map, Key floor) {
    if (!floored.contains(map)) {
      floored.add(map);
    }
    written.put(Layout.FLOORS.then(map), floor.bytesAfter(map));
  }
}
