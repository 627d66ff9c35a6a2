package dev.holdfast.server.store;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.runtime.state.KeyHash;
import dev.holdfast.server.store.Selection.Range;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's latest writes, in a hash table. Most of a hot object's are replaced or undone within
 * a second, and RocksDB need never hear of those.
 *
 * <p>One thread writes, and readers take no lock. Each write points to the one that it replaced, so
 * a reader can step back past those that are not published yet, and sees a fold whole or not at
 * all.
 */
final class Sieve implements Changes.Visitor {
  /** Told from an empty value by its identity. */
  static final byte[] UNKNOWN = {};

  private static final int SLOTS_MIN = 16;
  private static final long EMPTY = 0;

  private final KeyHash keyHash = new KeyHash(ThreadLocalRandom.current().nextLong());
  private final int shard;
  private final Pages pages = new Pages();
  private final KeyOrder order = new KeyOrder(pages);

  /** Each has a key's hash, and one more than the address of its last write. */
  private volatile AtomicLongArray slots = new AtomicLongArray(SLOTS_MIN);

  private volatile Published published = new Published(Pages.NONE, order.view(), List.of());

  // The writer's own.
  private int last = Pages.NONE;
  private List<Range> deleted = List.of();
  private int keys;
  private int changes;
  private @Nullable LogPoint through;

  private record Published(int newest, KeyOrder.View order, List<Range> deleted) {}

  Sieve(int shard) {
    this.shard = shard;
  }

  /** Returns how many changes there were. */
  int fold(List<byte[]> entries, LogPoint folded) {
    changes = 0;
    for (byte[] entry : entries) {
      Changes.read(entry, this);
    }
    through = folded;
    published = new Published(last, order.view(), deleted);
    return changes;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    write(key, value);
  }

  @Override
  public void delete(byte[] key) {
    write(key, null);
  }

  /**
   * Every read looks through all such ranges, so they are for rare use. They take no room in the
   * pages, whose addresses a tombstone for each key could use up.
   */
  @Override
  public void deleteRange(byte[] from, byte[] to) {
    deleted = Stream.concat(deleted.stream(), Stream.of(new Range(from, to, last))).toList();
  }

  int shard() {
    return shard;
  }

  int deletedRanges() {
    return deleted.size();
  }

  LogPoint through() {
    return Objects.requireNonNull(through);
  }

  long bytes() {
    return pages.bytes() + (long) slots.length() * Long.BYTES;
  }

  /** Returns a key's value, or null, or else {@link #UNKNOWN} if the sieve has no word of it. */
  byte @Nullable [] get(byte[] key) {
    Published seen = published;
    int write = find(seen, key);
    if (write != Pages.NONE) {
      return pages.value(write);
    }
    return Range.anyHas(seen.deleted, key) ? null : UNKNOWN;
  }

  /** A null {@code to} is past all keys. */
  Selection select(byte[] from, byte @Nullable [] to) {
    Published seen = published;
    return new Selection(pages, seen.order.between(from, to), key -> find(seen, key), seen.deleted);
  }

  private int find(Published seen, byte[] key) {
    AtomicLongArray table = slots;
    int hash = (int) keyHash.of(key);
    for (int i = hash; ; i++) {
      long slot = table.getAcquire(i & (table.length() - 1));
      if (slot == EMPTY || holds(slot, hash, key)) {
        int write = asOf(seen.newest, writeIn(slot));
        return write == Pages.NONE || Range.anyUndoes(seen.deleted, key, write)
            ? Pages.NONE
            : write;
      }
    }
  }

  private void write(byte[] key, byte @Nullable [] value) {
    AtomicLongArray table = slots;
    int mask = table.length() - 1;
    int hash = (int) keyHash.of(key);
    int i = hash & mask;
    while (table.getPlain(i) != EMPTY && !holds(table.getPlain(i), hash, key)) {
      i = (i + 1) & mask;
    }
    int previous = writeIn(table.getPlain(i));
    last = pages.append(key, value, previous);
    table.setRelease(i, (long) hash << Integer.SIZE | (last + 1L));
    changes++;
    if (previous == Pages.NONE) {
      order.add(last);
      if (++keys > table.length() / 2) {
        grow(table);
      }
    }
  }

  private void grow(AtomicLongArray table) {
    var larger = new AtomicLongArray(2 * table.length());
    int mask = larger.length() - 1;
    for (int old = 0; old < table.length(); old++) {
      long slot = table.getPlain(old);
      if (slot != EMPTY) {
        int i = hashIn(slot) & mask;
        while (larger.getPlain(i) != EMPTY) {
          i = (i + 1) & mask;
        }
        larger.setPlain(i, slot);
      }
    }
    slots = larger;
  }

  private boolean holds(long slot, int hash, byte[] key) {
    return hashIn(slot) == hash && pages.compareKey(writeIn(slot), key) == 0;
  }

  private int asOf(int newest, int write) {
    int seen = write;
    while (seen > newest) {
      seen = pages.previous(seen);
    }
    return seen;
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int writeIn(long slot) {
    return (int) slot - 1;
  }
}
