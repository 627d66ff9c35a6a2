package dev.holdfast.server.store;

import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.port.StoreReader.Cursor;
import dev.holdfast.server.process.HeapBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that the store does for a while, which then goes to the database in one batch. So a crash
 * still loses only a suffix of the operations. One thread fills it, and then another drains it.
 */
final class Generation {
  /** The longer that a generation lasts, the less is left of it. */
  private static final long BYTES_MAX =
      Math.min(HeapBudget.ofThisProcess().bytes(HeapBudget.Share.STORE_GENERATIONS) / 2, 96 << 20);

  /** Every scan steps over a generation's deletions, which a trickle of writes must not prolong. */
  private static final long AGE_NANOS_MAX = TimeUnit.SECONDS.toNanos(10);

  /** Every read of a shard looks through all the ranges that its sieve has deleted. */
  private static final int DELETED_RANGES_MAX = 256;

  /** Asking the database about a range costs as much as some dozens of tombstones. */
  private static final int FLEETING_RUN_MIN = 64;

  private static final byte[] FIRST_KEY = {};

  private final Map<Space, Sieve> sieves = new ConcurrentHashMap<>();
  private final List<Consumer<Batch>> opening = new ArrayList<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private final AtomicLong bytes = new AtomicLong();
  private final long bornAtNanos = System.nanoTime();
  private int deletedRangesMost; // of any one sieve

  /** As {@link Sieve#get}. */
  byte @Nullable [] get(Space space, byte[] key) {
    Sieve sieve = sieves.get(space);
    return sieve == null ? Sieve.UNKNOWN : sieve.get(key);
  }

  /** Returns how many changes there were. */
  int fold(Space space, Store.Fold fold) {
    long before = sieves.containsKey(space) ? sieves.get(space).bytes() : 0;
    Sieve sieve = sieves.computeIfAbsent(space, _ -> new Sieve(fold.shard()));
    int changes = sieve.fold(fold.changes(), fold.through());
    bytes.addAndGet(sieve.bytes() - before);
    deletedRangesMost = Math.max(deletedRangesMost, sieve.deletedRanges());
    return changes;
  }

  /** Deletes all of a space that is no longer live. */
  void empty(Space space) {
    sieves.remove(space);
    beginWith(batch -> batch.deleteSpaces(space, space.next()));
  }

  /** Adds writes that go before those of the sieves. */
  void beginWith(Consumer<Batch> writes) {
    opening.add(writes);
  }

  /** Asks for a drain soon. {@code done} runs on the draining thread. */
  void whenDrained(Runnable done) {
    waiting.add(done);
  }

  /** Returns a cursor that lays the sieve's writes in a range over what it is given. */
  Merge layOver(Space space, byte[] from, byte @Nullable [] to, Cursor cursor) {
    Sieve sieve = sieves.get(space);
    return new Merge(sieve == null ? Selection.ofNothing() : sieve.select(from, to), cursor);
  }

  long bytes() {
    return bytes.get();
  }

  boolean isEmpty() {
    return sieves.isEmpty();
  }

  boolean isDue() {
    boolean isOld = !isEmpty() && System.nanoTime() - bornAtNanos >= AGE_NANOS_MAX;
    boolean isFull = bytes() >= BYTES_MAX || deletedRangesMost >= DELETED_RANGES_MAX;
    return isOld || isFull || !opening.isEmpty() || !waiting.isEmpty();
  }

  /** Whether folds must wait for the generation before this one to drain. */
  boolean isOverfull() {
    return bytes() >= BYTES_MAX + BYTES_MAX / 2;
  }

  /** Returns how many keys were left to write. Nothing else may be writing to these spaces. */
  int drainInto(Database database) {
    var batch = new Batch();
    opening.forEach(writes -> writes.accept(batch));
    int before = batch.count();
    sieves.forEach((space, sieve) -> drain(space, sieve.select(FIRST_KEY, null), batch, database));
    int written = batch.count() - before;
    sieves.forEach(
        (space, sieve) -> Catalog.putShard(batch, sieve.shard(), space, sieve.through()));
    database.write(batch);
    return written;
  }

  void drained() {
    waiting.forEach(Runnable::run);
  }

  /**
   * The order of the keys makes each insert cheaper. Rows of a queue are made and deleted in that
   * order too, and most need not even leave a tombstone.
   */
  private static void drain(Space space, Selection all, Batch batch, Database database) {
    all.deleted().forEach(range -> batch.deleteRange(space, range.from(), range.to()));
    Pages pages = all.pages();
    var fleeting = new ArrayList<byte[]>();
    for (byte[] key = all.key(); key != null; key = all.key()) {
      int write = all.take();
      if (write == Pages.NONE) {
        continue; // It went with a range.
      }
      if (pages.isDelete(write) && pages.previous(write) != Pages.NONE) {
        fleeting.add(key);
      } else {
        bury(space, fleeting, batch, database);
        batch.write(space, key, pages.value(write));
      }
    }
    bury(space, fleeting, batch, database);
  }

  /**
   * Deletes some neighbouring keys, unless the database never had any of them, and forgets them.
   */
  private static void bury(Space space, List<byte[]> keys, Batch batch, Database database) {
    if (keys.size() < FLEETING_RUN_MIN
        || !database.surelyLacks(
            space.qualify(keys.getFirst()), space.qualify(keys.getLast()), keys.size())) {
      keys.forEach(key -> batch.write(space, key, null));
    }
    keys.clear();
  }
}
