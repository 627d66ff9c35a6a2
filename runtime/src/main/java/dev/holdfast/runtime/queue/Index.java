package dev.holdfast.runtime.queue;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.HighWater;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ObjectState;
import dev.holdfast.runtime.state.Rows;
import dev.holdfast.runtime.state.Storage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of a {@link Lane}'s tables, which knows how many rows it has and where they begin. So an
 * empty one is never read, and a scan does not step over what was deleted long ago. Its methods
 * take and return keys without the table's prefix.
 *
 * <p>A row is <em>taken</em> while the activation has it in hand, as it has a call that is under
 * way. Reading skips those. That is known only in memory, so the next activation reads them again.
 */
public final class Index {
  private static final Logger LOG = LoggerFactory.getLogger(Index.class);

  /** The empty key, which is below all others. */
  public static final Key START = new Key(new byte[0]);

  /** Is above every key, since none may begin with this byte. */
  private static final Key END = START.tag(0xFF);

  /** Looking for the first row this often bounds the tombstones that any one scan must pass. */
  private static final int REMOVALS_PER_LOOK = 8192;

  /** A prefix of the floor is a floor too, and keeps the wake row small. */
  static final int FLOOR_BYTES_MAX = 24;

  /** Stays empty. */
  private static final Taken NONE_TAKEN = new TakenKeys();

  private final Lane lane;
  private final int bit;
  private final QueueSet queueSet;
  private final Key prefix;
  private Taken taken = NONE_TAKEN;
  private @Nullable UnlistedRows unlisted;
  private long size;

  /** Every row below this is taken. It means nothing while all rows are. */
  private Key cursor = START;

  // As the last commit left them.
  private long committedSize;
  private Key committedCursor = START;
  private Key committedFloor = START;
  private long committedYoung;
  private long committedYoungMillis;

  /** The number that {@link #cursorNumber} last read, and the key that it read it from. */
  private long number;

  private Key numberedKey = START;

  private int removals;

  /** How many taken rows the last {@link #read} passed. */
  private int skipped;

  /** It has had no row since the object was loaded. */
  private boolean isUnused = true;

  /**
   * Of all the keys that it has had since the object was loaded. Null if it had any then, or is not
   * asked.
   */
  private @Nullable HighWater highest;

  /** A key and its value. */
  public record Row(Key key, byte[] value) {}

  Index(Lane lane, int bit, Key prefix) {
    this.lane = lane;
    this.bit = bit;
    queueSet = lane.queueSet();
    this.prefix = prefix;
  }

  /** Returns the number of rows, taken or not. */
  public long size() {
    return size;
  }

  /** Returns whether there is no row at all. */
  public boolean isEmpty() {
    return size == 0;
  }

  /** Returns whether any row is not taken. */
  public boolean hasUntaken() {
    return size > taken.size;
  }

  /** Returns the value of a key, or null. */
  public byte @Nullable [] get(Key key) {
    return size == 0 ? null : forReading().get(prefix.then(key));
  }

  /** Adds a row under a key that has none. */
  public void add(Key key, byte[] value) {
    if (highest != null) {
      highest.raiseTo(key);
    }
    grow(key);
    replace(key, value);
  }

  /** Changes the value of a row that exists. */
  public void replace(Key key, byte[] value) {
    queueSet.storage().write(prefix.then(key), value);
  }

  /** Removes a row that exists. */
  public void remove(Key key) {
    resize(size - 1, cursor);
    forget(key);
    queueSet.storage().write(prefix.then(key), null);
    removals++;
  }

  /** Notes that the activation has a row in hand. */
  public void take(Key key) {
    if (taken == NONE_TAKEN) {
      taken = new TakenKeys();
    }
    var keys = (TakenKeys) taken;
    queueSet.onUndo(() -> keys.remove(key));
    Invariant.check(keys.add(key), "a row was taken twice");
  }

  /** Returns the lowest key that is taken, or null if none is. */
  public @Nullable Key firstTaken() {
    return taken.isEmpty() ? null : taken.first();
  }

  /**
   * Offers up to {@code limit} untaken rows in order, until one is declined. The reader must take
   * or remove each row for which it returns true, and may not add any.
   */
  public void read(int limit, Predicate<Row> reader) {
    if (!hasUntaken()) {
      return;
    }

    Key floorBefore = floor();
    // Beyond the last untaken row may lie the tombstones of all that has passed a backlog.
    List<Row> rows = rowsIn(cursor, END, Math.clamp(size - taken.size + 2L * skipped, 1, limit));
    if (rows.isEmpty()) {
      believeRows();
      return;
    }
    Key next = rows.getLast().key.successor();
    skipped = 0;
    for (Row row : rows) {
      if (taken.contains(row.key)) {
        skipped++;
      } else if (!reader.test(row)) {
        next = row.key;
        break;
      }
    }
    removals = 0;
    move(size, next);
    if (!floor().equals(floorBefore)) {
      queueSet.changed();
    }
  }

  /** Returns the first rows at or above a key, taken or not. There may be more than it returns. */
  public List<Row> scan(Key from, int limit) {
    return scan(from, END, limit);
  }

  /** As {@link #scan(Key, int)}, up to but not {@code to}. */
  public List<Row> scan(Key from, Key to, int limit) {
    Key first = from.isBelow(floor()) ? floor() : from;
    return size == 0 || !first.isBelow(to) ? List.of() : rowsIn(first, to, limit);
  }

  /** Returns the first row at or above a key, or null. It may raise the floor, which is a write. */
  public @Nullable Row firstFrom(Key from) {
    List<Row> rows = scan(from, 1);
    if (rows.isEmpty()) {
      return null;
    }
    Row first = rows.getFirst();
    if (taken.isEmpty() && !cursor.isBelow(from) && cursor.isBelow(first.key)) {
      resize(size, first.key);
    }
    return first;
  }

  /** Before it has any row: prepares for {@link #hasNeverHad}. */
  void watchKeys() {
    highest = new HighWater();
  }

  /** Returns true only if neither the store nor the object's tables can know of a key. */
  boolean hasNeverHad(Key key) {
    return highest != null && highest.isBelow(key);
  }

  Key prefix() {
    return prefix;
  }

  /** Returns the object's key for one of this table's. */
  Key keyOf(Key key) {
    return prefix.then(key);
  }

  /** Returns a key that no untaken row is below. */
  Key cursor() {
    return cursor;
  }

  /** Returns the number that the {@link #cursor} begins with. */
  long cursorNumber() {
    if (numberedKey != cursor) {
      number = Key.readNumber(new Decoder(cursor.bytes()));
      numberedKey = cursor;
    }
    return number;
  }

  /** Has an outbox say which rows are taken. It must let go of each before it removes it. */
  void takenBy(Taken items) {
    taken = items;
  }

  /** Has a row read again that its outbox is about to let go of. The floor stays as it is. */
  void beforeUntaking(Key key) {
    move(size, hasUntaken() ? cursor.min(key) : key);
  }

  /** As {@link #add}, for a new item that is about to be taken. See {@link UnlistedRows}. */
  void addUnlisted(ObjectState state, ItemNumber number, Outbox.Row row, int valueLength) {
    if (unlisted == null) {
      unlisted = new UnlistedRows(state, prefix, number.ownership());
    }
    Key key = number.toKey();
    grow(key);
    unlisted.add(number, key, row, valueLength);
  }

  void removeUnlisted(ItemNumber number) {
    resize(size - 1, cursor);
    Objects.requireNonNull(unlisted).remove(number);
  }

  /** Makes an ordinary row of one that an earlier turn added unlisted. */
  void list(ItemNumber number, byte[] value) {
    Objects.requireNonNull(unlisted).list(number, value);
  }

  /**
   * The wake row only describes the table, so it gives way if it counts rows that are not there.
   */
  private void believeRows() {
    LOG.warn("Correcting a wake row, which counts more {} than its object has", lane.kind());
    List<Row> passed = rowsIn(START, floor(), 1);
    if (passed.isEmpty()) {
      resize(taken.size, cursor);
      Index entries = lane.table(Lane.Table.ENTRIES);
      entries.resize(Schedule.countPlaces(lane), entries.cursor);
    } else {
      resize(size, passed.getFirst().key);
    }
  }

  private void grow(Key key) {
    if (isUnused) {
      isUnused = false;
      queueSet.storage().knownEmpty(prefix);
    }
    resize(size + 1, hasUntaken() ? cursor.min(key) : key);
  }

  private Storage forReading() {
    if (unlisted != null) {
      unlisted.beforeRead();
    }
    return queueSet.storage();
  }

  void clear() {
    while (taken instanceof TakenKeys && !taken.isEmpty()) {
      forget(taken.first());
    }
    resize(0, START);
    queueSet.storage().deleteAll(prefix);
  }

  void passTombstones() {
    if (removals >= REMOVALS_PER_LOOK) {
      removals = 0;
      read(1, _ -> false);
    }
  }

  void load(Decoder in) {
    isUnused = false;
    highest = null;
    size = in.number();
    cursor = new Key(in.bytes());
    commit();
  }

  void commit() {
    committedSize = size;
    committedCursor = cursor;
    committedFloor = floor();
  }

  /**
   * Has the wake row count the {@link YoungEntries} too, which nothing else here does.
   *
   * @param millis is not after the time that any of their keys begins with, if they do
   */
  void commitYoung(long rows, long millis) {
    committedYoung = rows;
    committedYoungMillis = millis;
  }

  void undo() {
    size = committedSize;
    cursor = committedCursor;
  }

  boolean hasCommittedRows() {
    return committedSize + committedYoung > 0;
  }

  void encodeCommitted(Encoder out) {
    Key least = committedFloor;
    if (committedYoung > 0) {
      Key young = committedYoungMillis == Lane.NEVER ? START : START.number(committedYoungMillis);
      least = committedSize == 0 ? young : least.min(young);
    }
    byte[] floor = least.bytes();
    out.number(committedSize + committedYoung)
        .bytes(floor.length > FLOOR_BYTES_MAX ? Arrays.copyOf(floor, FLOOR_BYTES_MAX) : floor);
  }

  private Key floor() {
    if (taken.isEmpty()) {
      return cursor;
    }
    return hasUntaken() ? cursor.min(taken.first()) : taken.first();
  }

  /** Asking for no more rows than there are spares the tombstones behind the last. */
  private List<Row> rowsIn(Key from, Key to, int limit) {
    Rows found =
        forReading()
            .scan(prefix.raw(from.bytes()), prefix.raw(to.bytes()), Math.clamp(size, 1, limit));
    var rows = new ArrayList<Row>();
    for (var row : found.list()) {
      byte[] key = row.getKey().bytes();
      rows.add(
          new Row(new Key(Arrays.copyOfRange(key, prefix.length(), key.length)), row.getValue()));
    }
    return rows;
  }

  private void forget(Key key) {
    if (!taken.isEmpty() && taken instanceof TakenKeys keys && keys.contains(key)) {
      queueSet.onUndo(() -> keys.add(key));
      keys.remove(key);
    }
  }

  private void resize(long newSize, Key newCursor) {
    move(newSize, newCursor);
    queueSet.changed();
  }

  private void move(long newSize, Key newCursor) {

    lane.touch(bit);
    size = newSize;
    cursor = newCursor;
  }
}
