package dev.holdfast.runtime.work.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.QueueSet;
import dev.holdfast.runtime.state.Key;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A2: which of a lane's calls are in {@link Doubt}. Those that an earlier owner made are known by
 * their numbers. Any other has a row, which only the call's end deletes. For the object's worker.
 */
final class Doubts {
  private static final int LATER_ROWS_MAX = 1 << 14;

  private final QueueSet queueSet;
  private final Lane lane;
  private final Index rows;
  private final long ownership;

  /** No open call below this is of the present life. */
  private Key lifeFrom = Index.START;

  /** The calls with a row that are above {@link #rowsThrough}, and perhaps a few with none. */
  private final Set<ItemNumber> laterRows = new HashSet<>();

  /** Calls up to this may have a row. Any other is known to be in no doubt without a read. */
  private ItemNumber rowsThrough;

  /** Null while it is not known. */
  private @Nullable First first;

  private long lifeOfFirst;

  /** The earliest call in doubt. */
  record First(long madeAtMillis, ItemNumber number) {
    static final First NONE = new First(Lane.NEVER, ItemNumber.NONE);
  }

  Doubts(QueueSet queueSet, Lane lane, ItemNumber latest) {
    this.queueSet = queueSet;
    this.lane = lane;
    ownership = latest.ownership();
    rows = lane.table(Lane.Table.DOUBTS);
    rowsThrough = rows.isEmpty() ? ItemNumber.NONE : latest;
  }

  /** Returns why an open call is in doubt, or null if it is not. */
  static @Nullable Doubt of(Lane lane, ItemNumber number, StoredCall call, long ownership) {
    if (isInherited(number, ownership)) {
      return Doubt.INHERITED;
    }
    byte[] cause = lane.table(Lane.Table.DOUBTS).get(keyOf(number, call));
    return cause == null ? null : new Decoder(cause).choice(Doubt.values());
  }

  boolean isInherited(ItemNumber number) {
    return isInherited(number, ownership);
  }

  private static boolean isInherited(ItemNumber number, long ownership) {
    return !number.isAfter(new ItemNumber(ownership, 0));
  }

  boolean isEmpty() {
    return lane.items() == undoubted();
  }

  /** Returns false only if the call of this number, if there is one, is in no doubt. */
  boolean mayContain(ItemNumber number) {
    return !isEmpty() && (isInherited(number) || mayHaveRow(number));
  }

  boolean contain(PendingCall call) {
    return isInherited(call.number()) || hasRow(call);
  }

  void onMade() {
    addUndoubted(1);
  }

  void onInherited() {
    lifeFrom = Index.START;
    forgetFirst();
  }

  /** Puts an open call in doubt, unless it is already. */
  void add(PendingCall call, Doubt cause) {
    if (!contain(call)) {
      remember(call.number());
      rows.add(keyOf(call.number(), call.stored()), new Encoder(1).choice(cause).toBytes());
      addUndoubted(-1);
      forgetFirst();
    }
  }

  /** Returns whether the call was in doubt. */
  boolean onEnded(PendingCall call) {
    if (hasRow(call)) {
      rows.remove(keyOf(call.number(), call.stored()));
      queueSet.onUndo(() -> laterRows.add(call.number()));
      laterRows.remove(call.number());
    } else if (!isInherited(call.number())) {
      addUndoubted(-1);
      return false;
    }
    forgetFirst();
    return true;
  }

  /** Returns the first call in doubt that a life made. Earlier lives get no answers. */
  First firstOf(long life) {
    if (isEmpty()) {
      return First.NONE;
    }
    if (first == null || lifeOfFirst != life) {
      First inherited = firstInherited(life);
      first = inherited.equals(First.NONE) ? firstWithRow(life) : inherited;
      lifeOfFirst = life;
    }
    return first;
  }

  private First firstWithRow(long life) {
    Index.Row row = rows.firstFrom(Index.START);
    if (row == null) {
      return First.NONE;
    }
    var in = new Decoder(row.key().bytes());
    return Key.readNumber(in) == -life
        ? new First(Key.readNumber(in), ItemNumber.read(in))
        : First.NONE;
  }

  /** A lane's calls are made in the order of their numbers, so only its first one counts. */
  private First firstInherited(long life) {
    for (Index.Row row = firstOpen(); row != null; row = firstOpen()) {
      StoredCall call = StoredCall.decode(row.value());
      ItemNumber number = ItemNumber.read(new Decoder(row.key().bytes()));
      if (!isInherited(number)) {
        break;
      } else if (call.life() == life) {
        return new First(call.madeAtMillis(), number);
      }
      lifeFrom = row.key().successor();
    }
    return First.NONE;
  }

  private Index.@Nullable Row firstOpen() {
    Index.Row ready = lane.table(Lane.Table.READY).firstFrom(lifeFrom);
    Index.Row aside = lane.table(Lane.Table.ASIDE).firstFrom(lifeFrom);
    return ready == null || (aside != null && aside.key().isBelow(ready.key())) ? aside : ready;
  }

  private void forgetFirst() {
    queueSet.onUndo(() -> first = null);
    first = null;
  }

  private boolean hasRow(PendingCall call) {
    return !rows.isEmpty()
        && mayHaveRow(call.number())
        && rows.get(keyOf(call.number(), call.stored())) != null;
  }

  private boolean mayHaveRow(ItemNumber number) {
    return !number.isAfter(rowsThrough) || laterRows.contains(number);
  }

  private void remember(ItemNumber number) {
    if (laterRows.size() >= LATER_ROWS_MAX) {
      laterRows.forEach(it -> rowsThrough = it.isAfter(rowsThrough) ? it : rowsThrough);
      laterRows.clear();
    }
    laterRows.add(number);
  }

  private long undoubted() {
    return lane.get(Lane.Figure.UNDOUBTED);
  }

  private void addUndoubted(int change) {
    lane.set(Lane.Figure.UNDOUBTED, undoubted() + change);
  }

  /** The latest life comes first. */
  private static Key keyOf(ItemNumber number, StoredCall call) {
    return Index.START.number(-call.life()).number(call.madeAtMillis()).raw(number.toKey().bytes());
  }
}
