package dev.holdfast.runtime.queue;

import static dev.holdfast.runtime.state.RowRing.NONE;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ObjectState;
import dev.holdfast.runtime.state.RowRing;
import dev.holdfast.runtime.state.YoungRows;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The newest timers of an object that cancels most of them soon. The log gets their rows as it does
 * any other's, so the store, a new owner and a backup know no difference. But here they are only
 * records in a ring, of which neither the {@link Schedule} nor the object's tables know. One that
 * outlives its neighbours, comes near its time or is set again is <em>listed</em>: it becomes an
 * ordinary entry. See journal/young-timers-and-passing-rows.md.
 *
 * <p>E9: a name's rows in the store are hidden from the tables while it is young, and after that
 * until the store has the section that ended that. Any longer, and a listed timer could be evicted
 * from the tables and lost. Any shorter, and a cancelled one could come back.
 *
 * <p>All of it is part of the turn, and is undone with it.
 */
public final class YoungEntries implements YoungRows {
  /** No timer stays young for longer, so that a distant one bars no nearer ones behind it. */
  private static final long AGE_MILLIS_MAX = 8_000;

  private static final int DETAIL_BYTES_MAX = 256;
  private static final int LISTED_AT_ONCE_MAX = 128;

  /** A timer that is listed has been written twice, and undoes the trust of so many cancelled. */
  private static final int LISTING_COST = 16;

  /** The oldest is listed once it keeps this many records in memory for each young timer. */
  private static final int RECORDS_PER_TIMER_MAX = 6;

  /** Room for so many times the open timers carries them through a late spell of answers. */
  private static final int ROOM_PER_TIMER_MAX = 8;

  private static final int SINGLE_DELETIONS_MAX = 32;

  // A young timer's mark is the complement of the time by which it must be listed, which is not
  // after its own, nor before that of an earlier record. Any other mark is a stamp, or one of
  // these.
  private static final long ENDING = Long.MAX_VALUE;
  private static final long UNDONE = 0;

  private final ObjectState state;
  private final QueueSet queueSet;
  private final Schedule schedule;
  private final Index entries;
  private final Index waiting;
  private final RowRing ring;

  /** How many may be young. Cancelled timers raise it, and listed ones lower it. */
  private long room;

  private long count;
  private long lastListByMillis;
  private long newestHash;

  /** The records from the {@link #oldest} on, young or not. */
  private long span;

  // As the last commit left them.
  private long committedCount;
  private long committedLastMillis;
  private long oldest = NONE;
  private long listByMillis = Lane.NEVER;

  // What this turn has done: its first record, and each that it has ended with its former mark.
  private long firstAdded = NONE;
  private long[] ended = {};
  private int endedWords;

  YoungEntries(ObjectState state, Lane lane) {
    this.state = state;
    queueSet = lane.queueSet();
    schedule = new Schedule(lane);
    entries = lane.table(Lane.Table.ENTRIES);
    waiting = lane.table(Lane.Table.WAITING);
    ring = state.newRing();
  }

  /**
   * Comes before each setting of a timer. Returns true if the name has none, and it may be {@link
   * #add}ed. Otherwise the schedule has any that it has.
   */
  public boolean admits(Key name, long dueMillis) {
    long record = ring.find(name);
    if (isYoung(record)) {
      list(record);
    }
    return !hides(record)
        && count < room
        && (count == 0 || dueMillis >= lastListByMillis)
        && (ring.isEmpty() || ring.weightBytes() < bytesMax())
        && state.mayLogTimers()
        && (entries.hasNeverHad(name) || state.isBlank(entries.keyOf(name), !entries.isEmpty()));
  }

  /** Leaves any timer of this name to the schedule. */
  public void listIfYoung(Key name) {
    long record = ring.find(name);
    if (isYoung(record)) {
      list(record);
    }
  }

  /** Adds a waiting timer whose name it has just {@linkplain #admits admitted}. */
  public void add(Schedule.Entry timer, long nowMillis) {
    if (timer.detail().length > DETAIL_BYTES_MAX) {
      schedule.add(timer);
      return;
    }
    long byMillis = Math.min(timer.dueMillis(), nowMillis + AGE_MILLIS_MAX);
    lastListByMillis = Math.max(count == 0 ? 0 : lastListByMillis, byMillis);
    byte[] value = timer.encode();
    long record = ring.add(timer.name(), value, ~lastListByMillis);
    newestHash = ring.hashOf(record);
    firstAdded = firstAdded == NONE ? record : firstAdded;
    count++;
    span++;
    queueSet.changed();
    log(timer.name(), timer.dueMillis(), value);
  }

  /** Cancels a young timer. Returns false if the name has none, though the schedule may. */
  public boolean remove(Key name) {
    long record = ring.find(name);
    if (!isYoung(record)) {
      return false;
    }
    delete(record, name);
    onCancelled();
    return true;
  }

  /** Hears that a timer has been cancelled. */
  public void onCancelled() {
    room = Math.min(room + 1, ROOM_PER_TIMER_MAX * (count + entries.size() + 1));
  }

  /** Between turns: returns a time before which none is due, and by which some must be listed. */
  public long listByMillis() {
    return listByMillis;
  }

  /** Between turns: lets go of what it can, and returns whether it needs {@link #listSome}. */
  public boolean needsListing(long nowMillis) {
    while (state.isStored(ring.firstChunkStamp()) && !ring.isInFirstChunk(oldest)) {
      ring.dropFirstChunk();
    }
    return listByMillis <= nowMillis || isSparse(span);
  }

  /** Lists the oldest few. */
  public void listSome(long nowMillis) {
    long left = span;
    long record = oldest;
    for (int listed = 0; record != NONE && listed < LISTED_AT_ONCE_MAX; left--) {
      if (isYoung(record)) {
        if (~ring.mark(record) > nowMillis && !isSparse(left)) {
          return;
        }
        list(record);
        listed++;
      }
      record = ring.next(record);
    }
  }

  @Override
  public boolean hides(Key key) {
    if (key.startsWith(entries.prefix())) {
      return hides(ring.find(new Key(key.bytesAfter(entries.prefix()))));
    } else if (key.startsWith(waiting.prefix())) {
      return hides(ring.find(Schedule.nameIn(key.after(waiting.prefix()))));
    }
    return false;
  }

  @Override
  public long newestHash() {
    return newestHash;
  }

  @Override
  public void prefetch(long[] hashes) {
    if (hashes.length > 0) {
      ring.prefetch(hashes);
    }
  }

  @Override
  public boolean hasTimers() {
    return count > 0;
  }

  @Override
  public long weightBytes() {
    return ring.weightBytes();
  }

  /** Deletes them all. No other may be added in the same turn. */
  void clear() {
    boolean areFew = count <= SINGLE_DELETIONS_MAX;
    long record = oldest != NONE ? oldest : firstAdded;
    for (; count > 0; record = ring.next(record)) {
      if (isYoung(record) && areFew) {
        delete(record, ring.key(record));
      } else if (isYoung(record)) {
        end(record);
      }
    }
    if (!areFew) {
      state.deleteRange(entries.prefix());
      state.deleteRange(waiting.prefix());
    }
  }

  /** Under the batch's lock, once the open section has the turn's writes. */
  void commit() {
    if (firstAdded == NONE && endedWords == 0) {
      return;
    }
    long stamp = state.committedStamp();
    for (int i = 0; i < endedWords; i += 2) {
      ring.setMark(ended[i], stamp);
    }
    passEnded(stamp);
    committedCount = count;
    committedLastMillis = lastListByMillis;
    entries.commitYoung(count, Lane.NEVER);
    waiting.commitYoung(count, listByMillis);
  }

  void undo() {
    if (firstAdded == NONE && endedWords == 0) {
      return;
    }
    for (int i = 0; i < endedWords; i += 2) {
      ring.setMark(ended[i], ended[i + 1]);
    }
    for (long record = firstAdded; record != NONE; record = ring.next(record)) {
      ring.setMark(record, UNDONE);
    }
    count = committedCount;
    lastListByMillis = committedLastMillis;
    passEnded(state.stamp());
  }

  /** Ends the turn, and moves on to the oldest timer that is still young. */
  private void passEnded(long stamp) {
    long record = oldest != NONE ? oldest : firstAdded;
    for (; record != NONE && !isYoung(record); record = ring.next(record)) {
      ring.keepUntil(record, stamp);
      span--;
    }
    oldest = record;
    listByMillis = record == NONE ? Lane.NEVER : ~ring.mark(record);
    firstAdded = NONE;
    endedWords = 0;
    if (ended.length > 2 * LISTED_AT_ONCE_MAX) {
      ended = new long[0];
    }
  }

  /** It follows the cache, so a node that is short of memory gets the ring back too. */
  private long bytesMax() {
    return state.cacheBytesMax() / 2;
  }

  /** A full ring makes all new timers ordinary ones, so its stragglers go sooner. */
  private boolean isSparse(long records) {
    long most =
        ring.weightBytes() < bytesMax() / 4 * 3 ? RECORDS_PER_TIMER_MAX * count : count + count / 4;
    return count > 0 && records > most + LISTING_COST;
  }

  private void list(long record) {
    Schedule.Entry timer = Schedule.Entry.decode(ring.key(record), valueOf(record));
    end(record);
    room = Math.max(0, room - LISTING_COST);
    schedule.add(timer);
  }

  private void delete(long record, Key name) {
    long dueMillis = Schedule.Entry.dueMillisIn(new Decoder(valueOf(record)));
    end(record);
    log(name, dueMillis, null);
  }

  /** Logs a timer's two rows, or their deletions if it has no value. */
  private void log(Key name, long dueMillis, byte @Nullable [] value) {
    var rows = new TimerRows(entries.prefix(), waiting.prefix(), name, dueMillis, value);
    state.log(rows, rows.sizeBytes());
  }

  private void end(long record) {
    if (endedWords == ended.length) {
      ended = Arrays.copyOf(ended, Math.max(4, 2 * endedWords));
    }
    ended[endedWords + 1] = ring.mark(record);
    ended[endedWords] = record;
    endedWords += 2;
    ring.setMark(record, ENDING);
    count--;
    queueSet.changed();
  }

  private byte[] valueOf(long record) {
    return Objects.requireNonNull(ring.value(record));
  }

  private boolean isYoung(long record) {
    return record != NONE && ring.mark(record) < 0;
  }

  private boolean hides(long record) {
    return record != NONE && (ring.mark(record) < 0 || !state.isStored(ring.mark(record)));
  }
}
