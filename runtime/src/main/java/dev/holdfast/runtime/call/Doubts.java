package dev.holdfast.runtime.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.queue.Books;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.state.Key;
import org.jspecify.annotations.Nullable;

/**
 * A2: which of a lane's calls are in {@link Doubt}. Those that an earlier owner made are known by
 * their numbers. Any other has a row, which only the call's end deletes. For the object's worker.
 */
final class Doubts {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private final Books books;
  private final Lane lane;
  private final Index rows;
  private final ItemNumber inheritedThrough;

  /** No open call below this is of the present life. */
  private Key lifeFrom = Index.START;

  private long firstMillis = UNKNOWN;
  private long firstMillisLife;

  Doubts(Books books, Lane lane, ItemNumber inheritedThrough) {
    this.books = books;
    this.lane = lane;
    this.inheritedThrough = inheritedThrough;
    rows = lane.table(Lane.Table.DOUBTS);
  }

  /** Returns why an open call is in doubt, or null if it is not. */
  static @Nullable Doubt of(
      Lane lane, ItemNumber number, StoredCall call, ItemNumber inheritedThrough) {
    if (!number.isAfter(inheritedThrough)) {
      return Doubt.INHERITED;
    }
    byte[] cause = lane.table(Lane.Table.DOUBTS).get(keyOf(number, call));
    return cause == null ? null : new Decoder(cause).choice(Doubt.values());
  }

  boolean isInherited(ItemNumber number) {
    return !number.isAfter(inheritedThrough);
  }

  boolean isEmpty() {
    return lane.items() == undoubted();
  }

  boolean contain(PendingCall call) {
    return isInherited(call.number()) || hasRow(call);
  }

  /** E5: returns whether the lane's count is from before the object was last given up. */
  boolean needsRecount() {
    return lane.get(Lane.Figure.DOUBTED_THROUGH) != inheritedThrough.count();
  }

  void recount() {
    addUndoubted(0);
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
      rows.add(keyOf(call.number(), call.stored()), new Encoder(1).choice(cause).toBytes());
      addUndoubted(-1);
      forgetFirst();
    }
  }

  /** Returns whether the call was in doubt. */
  boolean onEnded(PendingCall call) {
    if (hasRow(call)) {
      rows.remove(keyOf(call.number(), call.stored()));
    } else if (!isInherited(call.number())) {
      addUndoubted(-1);
      return false;
    }
    recount();
    forgetFirst();
    return true;
  }

  /** Returns when a life made its first call that is in doubt. Earlier lives get no answers. */
  long firstMillis(long life) {
    if (isEmpty()) {
      return Lane.NEVER;
    }
    if (firstMillis == UNKNOWN || firstMillisLife != life) {
      firstMillis = Math.min(firstInheritedMillis(life), firstOwnMillis(life));
      firstMillisLife = life;
    }
    return firstMillis;
  }

  private long firstOwnMillis(long life) {
    Index.Row first = rows.firstFrom(Index.START);
    if (first == null) {
      return Lane.NEVER;
    }
    var in = new Decoder(first.key().bytes());
    return Key.readNumber(in) == -life ? Key.readNumber(in) : Lane.NEVER;
  }

  /** A lane's calls are made in the order of their numbers, so only its first one counts. */
  private long firstInheritedMillis(long life) {
    for (Index.Row row = firstOpen(); row != null; row = firstOpen()) {
      StoredCall call = StoredCall.decode(row.value());
      if (!isInherited(ItemNumber.read(new Decoder(row.key().bytes())))) {
        break;
      } else if (call.life() == life) {
        return call.madeAtMillis();
      }
      lifeFrom = row.key().successor();
    }
    return Lane.NEVER;
  }

  private Index.@Nullable Row firstOpen() {
    Index.Row ready = lane.table(Lane.Table.READY).firstFrom(lifeFrom);
    Index.Row aside = lane.table(Lane.Table.ASIDE).firstFrom(lifeFrom);
    return ready == null || (aside != null && aside.key().isBelow(ready.key())) ? aside : ready;
  }

  private void forgetFirst() {
    books.onUndo(() -> firstMillis = UNKNOWN);
    firstMillis = UNKNOWN;
  }

  private boolean hasRow(PendingCall call) {
    return !rows.isEmpty() && rows.get(keyOf(call.number(), call.stored())) != null;
  }

  private long undoubted() {
    return needsRecount() ? 0 : lane.get(Lane.Figure.UNDOUBTED);
  }

  private void addUndoubted(int change) {
    lane.set(Lane.Figure.UNDOUBTED, undoubted() + change);
    lane.set(Lane.Figure.DOUBTED_THROUGH, inheritedThrough.count());
  }

  /** The latest life comes first. */
  private static Key keyOf(ItemNumber number, StoredCall call) {
    return Index.START.number(-call.life()).number(call.madeAtMillis()).raw(number.toKey().bytes());
  }
}
