package dev.holdfast.replication.log;

import dev.holdfast.replication.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's log that a copy still has: the entries after its {@link #base}. Those up to
 * {@link #evicted} have left memory, and only their epochs are known here. Epochs never fall along
 * a log, and two logs that share a {@link LogPoint} are the same up to it.
 */
public final class ShardLog {
  private static final int CAPACITY_MIN = 16;
  private static final int SHELVED_BATCH_BYTES = 256 << 10;

  private LogPoint base;
  private long evicted;
  private long end;

  /** The epochs of the evicted entries, each under the last position that has it. */
  private final NavigableMap<Long, Long> evictedEpochs = new TreeMap<>();

  // Rings, indexed by position. A running total makes the weight of any span one subtraction.
  private @Nullable Entry[] entries = new Entry[CAPACITY_MIN];
  private long[] totals = new long[CAPACITY_MIN];
  private long totalAtEvicted;

  /** Up to here the ring has only the entries' epochs, and their changes are on a shelf. */
  private long shelvedThrough;

  private @Nullable Shelved shelved;

  public ShardLog(LogPoint base) {
    this.base = base;
    evicted = base.position();
    end = evicted;
  }

  public LogPoint base() {
    return base;
  }

  /** The entries after this position are in memory. It is never below the base. */
  public long evicted() {
    return evicted;
  }

  public long end() {
    return end;
  }

  public LogPoint endPoint() {
    return pointAt(end);
  }

  public LogPoint pointAt(long position) {
    return position == base.position() ? base : new LogPoint(epochAt(position), position);
  }

  public boolean contains(LogPoint point) {
    return point.position() >= base.position()
        && point.position() <= end
        && pointAt(point.position()).equals(point);
  }

  public void append(Entry entry) {
    long lastEpoch = end == base.position() ? base.epoch() : epochAt(end);
    Invariant.check(entry.epoch() >= lastEpoch, "epoch falls along a log");
    if (end - evicted == entries.length) {
      resize(entries.length * 2);
    }
    long total = totalAt(end) + entry.weight();
    end++;
    entries[slot(end)] = entry;
    totals[slot(end)] = total;
  }

  public void truncateAfter(long position) {
    Invariant.check(position >= evicted, "truncation of an entry that has left memory");
    for (; end > position; end--) {
      entries[slot(end)] = null;
    }
    shelvedThrough = Math.min(shelvedThrough, end);
  }

  /** Moves the entries to {@code shelf}, from which {@link #slice} will read them back. */
  public void shelve(Shelf shelf) {
    if (shelved == null) {
      shelved = new Shelved(shelf);
    }
    shelvedThrough = Math.max(shelvedThrough, base.position());
    while (shelvedThrough < end) {
      List<Entry> batch = slice(shelvedThrough, end, SHELVED_BATCH_BYTES);
      shelved.put(shelvedThrough + 1, batch);
      var husk = new Entry(batch.getFirst().epoch(), new byte[0]);
      for (Entry entry : batch) {
        husk = entry.epoch() == husk.epoch() ? husk : new Entry(entry.epoch(), husk.changes());
        entries[slot(++shelvedThrough)] = husk;
      }
    }
  }

  /** The last position that has been shelved, or 0. */
  public long shelvedThrough() {
    return shelvedThrough;
  }

  /** Lets go of the entries up to {@code position}, which becomes the base. */
  public void dropThrough(long position) {
    if (position > base.position()) {
      base = pointAt(position);
      release(position);
      evictedEpochs.headMap(position, true).clear();
    }
  }

  /** Frees the memory of the entries up to {@code position}, but remembers their epochs. */
  public void evictThrough(long position) {
    for (long last = position; last > evicted; ) {
      long epoch = epochAt(last);
      evictedEpochs.put(last, epoch);
      last = lastPositionUpTo(epoch - 1);
    }
    // An epoch that goes on past the last eviction needs only its later row.
    if (position > evicted
        && evicted > base.position()
        && epochAt(evicted) == epochAt(evicted + 1)) {
      evictedEpochs.remove(evicted);
    }
    release(position);
  }

  /** Empties the log, which goes on from a snapshot that ends at {@code point}. */
  public void restartAt(LogPoint point) {
    truncateAfter(evicted);
    evictedEpochs.clear();
    base = point;
    evicted = point.position();
    end = evicted;
  }

  /** The entries after {@code after}, up to {@code through} or until they weigh {@code bytes}. */
  public List<Entry> slice(long after, long through, long bytes) {
    var slice = new ArrayList<Entry>();
    long weight = 0;
    Iterator<Entry> readBack = Collections.emptyIterator();
    for (long position = after + 1; position <= through && weight < bytes; position++) {
      Entry entry = entry(position);
      if (position <= shelvedThrough) {
        if (!readBack.hasNext()) {
          readBack = Objects.requireNonNull(shelved).readFrom(position).iterator();
        }
        entry = readBack.next();
      }
      slice.add(entry);
      weight += entry.weight();
    }
    return slice;
  }

  /** The weight of those entries after {@code after}, up to {@code through}, that are in memory. */
  public long weight(long after, long through) {
    long from = Math.max(after, evicted);
    return through <= from ? 0 : totalAt(through) - totalAt(from);
  }

  /** A running total of the weight of all that has been appended and not cut off again. */
  public long totalWeight() {
    return totalAt(end);
  }

  /** The last point of each epoch from the base on, newest first. */
  public List<LogPoint> history() {
    var history = new ArrayList<LogPoint>();
    for (long position = end; position >= base.position(); ) {
      LogPoint last = pointAt(position);
      history.add(last);
      position = lastPositionUpTo(last.epoch() - 1);
    }
    return history;
  }

  /**
   * How far this log agrees with one that has the given {@link #history}. A result below the base
   * means that the two part before anything that this log still has.
   */
  public long agreesThrough(List<LogPoint> history) {
    for (LogPoint theirs : history) {
      long mine = lastPositionUpTo(theirs.epoch());
      if (mine >= base.position() && pointAt(mine).epoch() == theirs.epoch()) {
        // Both hold a prefix of what that epoch's one owner wrote.
        return Math.min(mine, theirs.position());
      }
    }
    return -1;
  }

  /** The last position whose epoch is at most {@code epoch}, or the one before the base. */
  private long lastPositionUpTo(long epoch) {
    long low = base.position() - 1;
    long high = end;
    while (low < high) {
      long middle = low + (high - low + 1) / 2;
      if (pointAt(middle).epoch() <= epoch) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private void release(long through) {
    if (through <= evicted) {
      return;
    }
    totalAtEvicted = totalAt(through);
    while (evicted < through) {
      entries[slot(++evicted)] = null;
    }
    if (entries.length > CAPACITY_MIN && (end - evicted) * 64 < entries.length) {
      resize(entries.length / 2);
    }
  }

  private long epochAt(long position) {
    return position > base.position() && position <= evicted
        ? evictedEpochs.ceilingEntry(position).getValue()
        : entry(position).epoch();
  }

  private Entry entry(long position) {
    Invariant.check(position > evicted && position <= end, "position is not in memory");
    return Objects.requireNonNull(entries[slot(position)]);
  }

  private long totalAt(long position) {
    return position == evicted ? totalAtEvicted : totals[slot(position)];
  }

  private int slot(long position) {
    return (int) position & (entries.length - 1);
  }

  private void resize(int capacity) {
    @Nullable Entry[] newEntries = new Entry[capacity];
    long[] newTotals = new long[capacity];
    for (long position = evicted + 1; position <= end; position++) {
      newEntries[(int) position & (capacity - 1)] = entries[slot(position)];
      newTotals[(int) position & (capacity - 1)] = totals[slot(position)];
    }
    entries = newEntries;
    totals = newTotals;
  }
}
