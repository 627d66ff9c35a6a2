package dev.holdfast.runtime.queue;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ObjectState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one object has stored of one sort of work: its timers, its messages, or one kind of call. It
 * is a few tables, and a few figures in the wake row. All three enums are stored by position.
 */
public final class Lane {
  /** The time of work that there is none of. */
  public static final long NEVER = Long.MAX_VALUE;

  /** That of {@link Layout#TIMER_NAMES}. */
  private static final int FIRST_TABLE_TAG = 0x40;

  private static final Table[] TABLES = Table.values();
  private static final Figure[] FIGURES = Figure.values();
  private static final int FIGURES_BIT = 1 << TABLES.length;

  /** The bits of the first three tables. The others have no rows unless one of these has. */
  private static final int ITEM_TABLES = 0b111;

  private static final int NUMBER_BYTES_MAX = 10;

  /** The sorts of work. */
  public enum Kind {
    TIMERS,
    CALLS,
    MESSAGES
  }

  /** The tables of a lane, and what their keys are made of. There may be eight at most. */
  public enum Table {
    /** Name: an entry of the {@link Schedule}. It has a place in the table of its state too. */
    ENTRIES,
    /** Number: an item that can be worked on at once. */
    READY,
    /** Group, number: an item that waits for an entry of the schedule. */
    ASIDE,

    /** Time, name. */
    WAITING,
    /** Time, name: the entry waits for an operator. */
    PARKED,
    /** The number of a call in doubt, time, name. */
    BLOCKED_BY_CALL,
    /** The time up to which the entry guards all calls, time, name. */
    BLOCKED_BY_TIME,
    /** The calls that have come into doubt since they were made. */
    DOUBTS
  }

  /**
   * The figures of a lane. Each is 0 until it is set, and is stored only while the lane has rows.
   */
  public enum Figure {
    /** No retry was ever due later. */
    LATEST_RETRY_MILLIS(true),
    /** No item was made later. */
    LAST_MADE_MILLIS(true),
    /** 1 once the object has dealt with the retirement of the lane's send budget. */
    RETIRED(true),
    /** The lane does nothing before this time. */
    RESTS_UNTIL_MILLIS(false),
    /** How many items are in no doubt. */
    UNDOUBTED(false),
    /** This ownership's items are in doubt up to this count, as all of earlier ownerships are. */
    DOUBTED_THROUGH(false);

    private final boolean outlastsOwnership;

    Figure(boolean outlastsOwnership) {
      this.outlastsOwnership = outlastsOwnership;
    }
  }

  private final QueueSet queueSet;
  private final Kind kind;
  private final String name;
  private final long id;
  private final byte[] header;
  private final @Nullable Index[] tables = new Index[TABLES.length];
  private final long[] figures = new long[FIGURES.length];
  private final long[] committedFigures = new long[FIGURES.length];

  /** What this turn has changed: a bit for each table, and {@link #FIGURES_BIT}. */
  private int touched;

  private int encodedBytesMax;
  private boolean inherited;
  private @Nullable YoungEntries young;

  /** The {@code id} stands for the name in keys, and no other lane of the kind has it. */
  Lane(QueueSet queueSet, Kind kind, String name, long id) {
    this.queueSet = queueSet;
    this.kind = kind;
    this.name = name;
    this.id = id;
    header = new Encoder().choice(kind).text(name).number(id).toBytes();
    encodedBytesMax = header.length + (1 + FIGURES.length) * NUMBER_BYTES_MAX;
  }

  static Lane load(QueueSet queueSet, Decoder in, boolean inherited) {
    var lane = new Lane(queueSet, in.choice(Kind.values()), in.text(), in.number());
    lane.inherited = inherited;
    long present = in.number();
    for (Table table : TABLES) {
      if ((present & 1) != 0) {
        lane.table(table).load(in);
      }
      present >>= 1;
    }
    for (int i = 0; i < FIGURES.length; i++, present >>= 1) {
      long value = (present & 1) != 0 ? in.number() : 0;
      lane.figures[i] = inherited && !FIGURES[i].outlastsOwnership ? 0 : value;
      lane.committedFigures[i] = lane.figures[i];
    }
    return lane;
  }

  /** Returns the sort of work. */
  public Kind kind() {
    return kind;
  }

  /** Returns what tells it from the object's other lanes of its kind. */
  public String name() {
    return name;
  }

  /** Returns one of its tables. */
  @SuppressWarnings("EnumOrdinal") // Stored by position.
  public Index table(Table which) {
    Index table = tables[which.ordinal()];
    if (table == null) {
      int tag = FIRST_TABLE_TAG + kind.ordinal() * TABLES.length + which.ordinal();
      table = new Index(this, 1 << which.ordinal(), Layout.WORK.tag(tag).number(id));
      if (kind == Kind.TIMERS && which == Table.ENTRIES) {
        table.watchKeys();
      }
      encodedBytesMax += NUMBER_BYTES_MAX + 1 + Index.FLOOR_BYTES_MAX;
      tables[which.ordinal()] = table;
    }
    return table;
  }

  /** Returns one of its figures. */
  @SuppressWarnings("EnumOrdinal") // Stored by position.
  public long get(Figure figure) {
    return figures[figure.ordinal()];
  }

  /** Sets one of its figures, as part of the turn. */
  @SuppressWarnings("EnumOrdinal") // Stored by position.
  public void set(Figure figure, long value) {
    if (value != get(figure)) {
      touched |= FIGURES_BIT;
      queueSet.changed();
      figures[figure.ordinal()] = value;
    }
  }

  /** Returns the number of items in its outbox. */
  public long items() {
    return sizeOf(Table.READY) + sizeOf(Table.ASIDE);
  }

  /** Returns the number of items that are not parked. */
  public long backlog() {
    return items() - sizeOf(Table.PARKED);
  }

  /** For a lane of calls: returns how many are in doubt. */
  public long inDoubt() {
    return items() - get(Figure.UNDOUBTED);
  }

  /** Returns whether it has no rows. */
  public boolean isEmpty() {
    return items() == 0 && sizeOf(Table.ENTRIES) == 0 && (young == null || !young.hasTimers());
  }

  /** For the lane of timers, once: returns where it may keep its newest. */
  public YoungEntries keepYoung(ObjectState state) {
    var entries = new YoungEntries(state, this);
    state.hide(entries);
    young = entries;
    return entries;
  }

  /** Deletes all its rows. */
  public void clear() {
    if (young != null) {
      young.clear();
    }
    for (Index table : tables) {
      if (table != null && !table.isEmpty()) {
        table.clear();
      }
    }
  }

  /** Returns whether an earlier owner wrote the wake row from which it was loaded. */
  public boolean isInherited() {
    return inherited;
  }

  /** Returns whether one of an object's keys lies in a table of any lane. */
  static boolean isInTable(Key key) {
    int endTag = FIRST_TABLE_TAG + Kind.values().length * TABLES.length;
    return key.isIn(Layout.WORK.tag(FIRST_TABLE_TAG), Layout.WORK.tag(endTag));
  }

  long id() {
    return id;
  }

  /** For an object that is not in memory: returns a time before which the lane has no work. */
  long dueMillis() {
    if (sizeOf(Table.READY) > 0) {
      return get(Figure.RESTS_UNTIL_MILLIS);
    } else if (sizeOf(Table.WAITING) == 0) {
      return NEVER;
    } else if (inherited && kind != Kind.TIMERS) {
      return 0;
    }
    return Math.max(new Schedule(this).nextDueMillis(), get(Figure.RESTS_UNTIL_MILLIS));
  }

  /** Returns when a lane needs attention whose send budget is not open: now, or never again. */
  public long dueMillisWithout(SendBudget sendBudget) {
    boolean isSettled =
        sendBudget.status() == SendBudget.Status.RETIRED
            ? get(Figure.RETIRED) != 0
            : backlog() == 0;
    return isEmpty() || isSettled ? NEVER : 0;
  }

  QueueSet queueSet() {
    return queueSet;
  }

  /** Notes that a table is about to change. */
  void touch(int tableBit) {
    touched |= tableBit;
  }

  /** Lets the turn's changes stand, and returns whether it had any. */
  boolean commit() {
    if (young != null) {
      young.commit();
    }
    if (touched == 0) {
      return false;
    }
    for (int left = touched & ~FIGURES_BIT; left != 0; left &= left - 1) {
      Objects.requireNonNull(tables[Integer.numberOfTrailingZeros(left)]).commit();
    }
    if ((touched & FIGURES_BIT) != 0) {
      System.arraycopy(figures, 0, committedFigures, 0, figures.length);
    }
    touched = 0;
    return true;
  }

  void undo() {
    if (young != null) {
      young.undo();
    }
    for (Index table : tables) {
      if (table != null) {
        table.undo();
      }
    }
    System.arraycopy(committedFigures, 0, figures, 0, figures.length);
    touched = 0;
  }

  void passTombstones() {
    if (sizeOf(Table.WAITING) > 0) {
      table(Table.WAITING).passTombstones();
    }
  }

  int encodedBytesMax() {
    return encodedBytesMax;
  }

  /**
   * Under the batch's lock, on any thread: adds the lane to a wake row as the last commit left it,
   * and returns whether it had any rows then.
   */
  boolean encodeCommitted(Encoder out) {
    long present = 0;
    for (int i = 0; i < tables.length; i++) {
      Index table = tables[i];
      present |= table != null && table.hasCommittedRows() ? 1L << i : 0;
    }
    if ((present & ITEM_TABLES) == 0) {
      return false;
    }
    for (int i = 0; i < figures.length; i++) {
      present |= committedFigures[i] == 0 ? 0 : (long) FIGURES_BIT << i;
    }
    out.raw(header).number(present);
    for (Index table : tables) {
      if (table != null && table.hasCommittedRows()) {
        table.encodeCommitted(out);
      }
    }
    for (long figure : committedFigures) {
      if (figure != 0) {
        out.number(figure);
      }
    }
    return true;
  }

  @SuppressWarnings("EnumOrdinal") // Stored by position.
  long sizeOf(Table which) {
    Index table = tables[which.ordinal()];
    return table == null ? 0 : table.size();
  }
}
