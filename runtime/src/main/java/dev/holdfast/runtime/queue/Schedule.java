package dev.holdfast.runtime.queue;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Key;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A lane's named entries, in the order of their times. An author's timer is an entry, and so is
 * each retry. An entry is two rows: one by its name, and its <em>place</em> in the table of its
 * state.
 */
public final class Schedule {
  static final byte[] NOTHING = {};
  private static final Lane.Table[] TABLES = Lane.Table.values();

  private final Lane lane;
  private final Index entries;
  private final Index waiting;

  /**
   * What is stored under a name.
   *
   * @param state the table that has the entry's place
   * @param blocker what the place of a blocked entry begins with, and otherwise empty
   * @param detail whatever the lane's kind keeps besides
   * @param setForMillis the time that a timer had before its first retry, or 0 if that is not kept
   */
  public record Entry(
      Key name,
      Lane.Table state,
      Key blocker,
      long dueMillis,
      int failures,
      byte[] detail,
      long setForMillis) {

    /** Makes an entry that waits for its time. */
    public Entry(Key name, long dueMillis, int failures, byte[] detail) {
      this(name, Lane.Table.WAITING, Index.START, dueMillis, failures, detail, 0);
    }

    /** Returns this entry in another state. */
    public Entry in(Lane.Table newState, Key newBlocker) {
      return new Entry(name, newState, newBlocker, dueMillis, failures, detail, setForMillis);
    }

    /** Returns this entry as one that waits for another time. */
    public Entry at(long newDueMillis, int newFailures, long newSetForMillis) {
      return new Entry(
          name,
          Lane.Table.WAITING,
          Index.START,
          newDueMillis,
          newFailures,
          detail,
          newSetForMillis);
    }

    /** Returns this entry as one that waits for an operator, and will then begin afresh. */
    public Entry parked() {
      return new Entry(name, Lane.Table.PARKED, Index.START, dueMillis, 0, detail, 0);
    }

    /** Returns whether it waits for an operator. */
    public boolean isParked() {
      return state == Lane.Table.PARKED;
    }

    static Entry decode(Key name, byte[] stored) {
      var in = new Decoder(stored);
      return new Entry(
          name,
          in.choice(TABLES),
          new Key(in.bytes()),
          in.number(),
          in.count(),
          in.bytes(),
          in.hasMore() ? in.number() : 0);
    }

    static long dueMillisIn(Decoder stored) {
      stored.skip(1);
      stored.skip(stored.length());
      return stored.number();
    }

    byte[] encode() {
      int bytes =
          1
              + Encoder.sizeOfBytes(blocker.length())
              + Encoder.sizeOf(dueMillis)
              + Encoder.sizeOf(failures)
              + Encoder.sizeOfBytes(detail.length);
      var out = new Encoder(bytes).choice(state);
      out.bytes(blocker.bytes()).number(dueMillis).number(failures).bytes(detail);
      return (setForMillis == 0 ? out : out.number(setForMillis)).toBytes();
    }

    private Key place() {
      return blocker.number(dueMillis, name);
    }
  }

  /** Makes a view of a lane's tables, which keeps nothing of its own. */
  public Schedule(Lane lane) {
    this.lane = lane;
    entries = lane.table(Lane.Table.ENTRIES);
    waiting = lane.table(Lane.Table.WAITING);
  }

  /** Returns whether it has no entry at all. */
  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns the entry of this name, or null. */
  public @Nullable Entry find(Key name) {
    byte[] stored = entries.get(name);
    return stored == null ? null : Entry.decode(name, stored);
  }

  /** Returns the entry that has a place, given a decoder that has passed any blocker in it. */
  public Entry at(Decoder place) {
    return Objects.requireNonNull(find(nameIn(place)), "a place in a schedule has no entry");
  }

  static Key nameIn(Decoder place) {
    Key.readNumber(place);
    return new Key(place.raw(place.remaining()));
  }

  /** Adds an entry whose name has none. */
  public void add(Entry entry) {
    entries.add(entry.name, entry.encode());
    lane.table(entry.state).add(entry.place(), NOTHING);
  }

  /** Removes an entry, as it is stored. */
  public void remove(Entry entry) {
    entries.remove(entry.name);
    lane.table(entry.state).remove(entry.place());
    if (entry.isParked()) {
      // Nothing else reads that table from its start, which is what checks its count.
      lane.table(entry.state).read(1, _ -> false);
    }
  }

  /** Adds an entry in place of {@code old}, if there is one. */
  public void replace(@Nullable Entry old, Entry entry) {
    if (old != null) {
      remove(old);
    }
    add(entry);
  }

  /** Returns a time before which no waiting entry is due, but for those that are taken. */
  public long nextDueMillis() {
    return waiting.hasUntaken() ? waiting.cursorNumber() : Lane.NEVER;
  }

  /**
   * Offers some of the entries that were due by then, earliest first, until one is declined. The
   * reader must {@link #take} or remove each for which it returns true, and may not add any.
   */
  public void readDue(long byMillis, int limit, Predicate<Entry> reader) {
    waiting.read(
        limit,
        row -> timeOf(row.key()) <= byMillis && reader.test(at(new Decoder(row.key().bytes()))));
  }

  /**
   * Returns waiting entries in the order of their times: from a time on, or after an earlier page.
   */
  public List<Entry> waitingAfter(@Nullable Entry last, long fromMillis, int limit) {
    Key from = last == null ? Index.START.number(fromMillis) : last.place().successor();
    return waiting.scan(from, limit).stream().map(it -> at(new Decoder(it.key().bytes()))).toList();
  }

  /** E6: notes, in memory only, that a waiting entry is being worked on until it is removed. */
  public void take(Entry entry) {
    waiting.take(entry.place());
  }

  /** Returns the earliest entry that is taken, or null. */
  public @Nullable Entry firstTaken() {
    Key place = waiting.firstTaken();
    return place == null ? null : at(new Decoder(place.bytes()));
  }

  /** Returns the time of {@link #firstTaken}, without reading anything. */
  public long firstTakenMillis() {
    Key place = waiting.firstTaken();
    return place == null ? Lane.NEVER : timeOf(place);
  }

  /** Returns the exact time of the earliest entry that waits, of which there must be one. */
  long readFirstMillis() {
    return timeOf(waiting.scan(Index.START, 1).getFirst().key());
  }

  /** Returns how many entries a lane must have, since each has one place. */
  static long countPlaces(Lane lane) {
    return lane.sizeOf(Lane.Table.WAITING)
        + lane.sizeOf(Lane.Table.PARKED)
        + lane.sizeOf(Lane.Table.BLOCKED_BY_CALL)
        + lane.sizeOf(Lane.Table.BLOCKED_BY_TIME);
  }

  private static long timeOf(Key place) {
    return Key.readNumber(new Decoder(place.bytes()));
  }
}
