package dev.holdfast.server.store;

import dev.holdfast.server.process.HeapBudget;
import dev.holdfast.server.store.buffer.ChangeSorter;
import dev.holdfast.server.store.buffer.PrefixFilter;
import dev.holdfast.server.store.buffer.WriteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * All that the store does for a while, which then goes to the database in one write. So a crash
 * still loses only a suffix of the operations. One thread fills it, and then another drains it.
 */
final class StoreGeneration {
  /** The longer that a generation lasts, the less is left of it. */
  private static final long BYTES_MAX =
      Math.min(HeapBudget.ofThisProcess().bytes(HeapBudget.Share.STORE_GENERATIONS) / 2, 96 << 20);

  /**
   * Every scan steps over a generation's tombstones, which a trickle of writes must not prolong.
   */
  private static final long AGE_NANOS_MAX = TimeUnit.SECONDS.toNanos(10);

  /** A smaller generation goes to the memtable, since a table costs syncs and a compaction. */
  private static final long TABLE_BYTES_MIN = 4 << 20;

  /** A batch has whole keys. The part of its room that stays untouched costs no memory. */
  private static final int BATCH_BYTES_PER_BYTE = 2;

  /** A filter for one prefix in so many bytes. If there are more, it only says "maybe" oftener. */
  private static final int BYTES_PER_PREFIX = 512;

  /** Stands for the draining generation while there is none. Nothing is written to it. */
  static final StoreGeneration NONE = new StoreGeneration();

  private final PrefixFilter changed = new PrefixFilter((int) (BYTES_MAX / BYTES_PER_PREFIX));
  private final Map<Space, WriteBuffer> buffers = new ConcurrentHashMap<>();
  private final CatalogEdit catalog = new CatalogEdit();
  private final List<Space> emptied = new ArrayList<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private final AtomicLong bytes = new AtomicLong();
  private final long bornAtNanos = System.nanoTime();

  /**
   * Returns a buffer with all that has been written so far from one key to another, inclusive. Any
   * thread may ask.
   */
  WriteBuffer buffer(Space space, byte[] from, byte[] to) {
    WriteBuffer buffer = buffer(space);
    return changed.mayHave(from, to) ? buffer : WriteBuffer.EMPTY;
  }

  /** Applies encoded changes, which readers see all at once. */
  void write(Space space, List<byte[]> changes, ChangeSorter sorter) {
    WriteBuffer before = buffer(space);
    WriteBuffer after = sorter.apply(before, changes, changed);
    buffers.put(space, after);
    bytes.addAndGet(after.bytes() - before.bytes());
  }

  /** Returns the changes to the catalog that reach the database with this generation's rows. */
  CatalogEdit catalog() {
    return catalog;
  }

  /** Deletes all of a space that is no longer in use. */
  void empty(Space space) {
    bytes.addAndGet(-buffer(space).bytes());
    buffers.remove(space);
    emptied.add(space);
  }

  /** Asks for a drain soon. {@code done} runs on the draining thread. */
  void whenDrained(Runnable done) {
    waiting.add(done);
  }

  long bytes() {
    return bytes.get();
  }

  boolean isEmpty() {
    return buffers.isEmpty() && catalog.isEmpty();
  }

  boolean isDue() {
    return (!isEmpty() && ageNanos() >= AGE_NANOS_MAX) || bytes() >= BYTES_MAX;
  }

  /** Whether somebody wants it drained before it is due. */
  boolean isHurried() {
    return !emptied.isEmpty() || !waiting.isEmpty();
  }

  long ageNanos() {
    return System.nanoTime() - bornAtNanos;
  }

  /** Whether applies must wait for the generation before this one to drain. */
  boolean isOverfull() {
    return bytes() >= BYTES_MAX + BYTES_MAX / 2;
  }

  /** Nothing else may be writing to this generation's spaces. */
  void drainInto(Database database, LongAdder keysWritten) {
    boolean deletesRanges =
        !emptied.isEmpty() || buffers.values().stream().anyMatch(WriteBuffer::deletesRanges);
    if (bytes() >= TABLE_BYTES_MIN && !deletesRanges && database.hasRoomForTable()) {
      database.ingest(table -> keysWritten.add(writeRows(table, database)));
      return;
    }
    var batch = new NativeBatch(BATCH_BYTES_PER_BYTE * bytes());
    emptied.forEach(space -> batch.deleteSpaces(space, space.next()));
    buffers.forEach((space, buffer) ->
        buffer
            .deletedRanges()
            .forEach(range -> batch.deleteRange(space, range.from(), range.to())));
    keysWritten.add(writeRows(batch, database));
    database.write(batch);
  }

  void drained() {
    waiting.forEach(Runnable::run);
  }

  /** Writes in ascending order, and returns how many of the shards' keys were left to write. */
  private int writeRows(AtomicWrite target, Database database) {
    catalog.writeTo(target);
    var spaces = new ArrayList<>(buffers.keySet());
    spaces.sort(Comparator.comparingInt(Space::number));
    int written = 0;
    for (Space space : spaces) {
      written += new Drain(space, target, database).writeAll(buffer(space).rows());
    }
    database.compactionTrigger().onWritten(written);
    return written;
  }

  private WriteBuffer buffer(Space space) {
    return buffers.getOrDefault(space, WriteBuffer.EMPTY);
  }
}
