package dev.holdfast.runtime.legacy;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Decides which of a node's migrations make their next entry. One that waits holds no rows, so
 * memory does not grow with the number of shards. For the loop only.
 */
public final class Migrations {
  /** How many are between reading an entry's rows and seeing it in the store. */
  static final int AT_ONCE_MAX = 4;

  private final Map<Integer, Migration> byShard = new LinkedHashMap<>();
  private final IntPredicate isShortOfDisk;
  private long steps;

  /** Makes the list of a node that converts nothing yet. */
  public Migrations(IntPredicate isShortOfDisk) {
    this.isShortOfDisk = isShortOfDisk;
  }

  /** Puts a shard in line, behind the others. */
  public void add(int shard, Migration migration) {
    byShard.put(shard, migration);
    advance();
  }

  /** Stops a shard's migration for good, if it has one. */
  public void remove(int shard) {
    Migration migration = byShard.remove(shard);
    if (migration != null) {
      migration.stop();
    }
  }

  /** Returns whether a shard is being converted, or waits to be. */
  public boolean has(int shard) {
    return byShard.containsKey(shard);
  }

  /** Returns a count that rises for as long as any migration gets on. */
  public long steps() {
    return steps;
  }

  /** Lets the first in line go on, of those that can. */
  public void advance() {
    if (byShard.isEmpty()) {
      return;
    }
    for (Migration migration : byShard.values()) {
      if (migration.makeWayIfStuck()) {
        // Others may lack a majority too, and each would keep an entry in memory.
        byShard.values().forEach(Migration::awaitMajority);
      }
    }
    long places = AT_ONCE_MAX - byShard.values().stream().filter(Migration::holdsPlace).count();
    for (var next : byShard.entrySet()) {
      if (places == 0) {
        return;
      }
      // The store frees the former rows' space only later, and a full disk stops its node.
      if (!isShortOfDisk.test(next.getKey()) && next.getValue().canStep()) {
        places--;
        steps++;
        next.getValue().step();
      }
    }
  }
}
