package dev.holdfast.runtime.outbox;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks through the store for the objects that have rows in an {@link Outbox}. It goes round the
 * shard in the order of the keys, so every object gets its turn however many there are.
 */
final class Sweep {
  private final Outbox outbox;
  private final ObjectHost host;
  private final Key kind;

  /** The last object that the present round has found, if it has found any. */
  private @Nullable ObjectAddress last;

  private boolean inRound;
  private boolean reading;
  private boolean hasCounted;
  private boolean needsRound = true;

  /** The store has every row that was left behind once it has folded this. It is 0 if none was. */
  private long position;

  /** That position as it was when the present round began. */
  private long roundPosition;

  private record Found(List<ObjectAddress> objects, boolean isAll, long inheritedRows) {}

  Sweep(Outbox outbox, ObjectHost host, Key kind) {
    this.outbox = outbox;
    this.host = host;
    this.kind = kind;
  }

  /** Returns whether every object that has open rows has a lane. */
  boolean isComplete() {
    return !needsRound && !inRound;
  }

  /** Returns whether the rows of earlier owners have been counted. */
  boolean hasCounted() {
    return hasCounted;
  }

  /** Returns whether no row has been finished or left behind in this tenure. */
  boolean isAsInherited() {
    return !hasCounted && position == 0;
  }

  /** An object has rows that have passed the gate, and no lane. */
  void onRowsLeftBehind() {

    needsRound = true;
    position = host.tenure().durable();
  }

  /** Looks for up to {@code limit} more objects, if any may be missing. */
  void advance(int limit) {
    if (reading || isComplete() || (limit <= 0 && hasCounted)) {
      return;
    }
    if (!inRound) {
      inRound = true;
      needsRound = false;
      roundPosition = position;
      host.ports().metrics().count(Count.REPEATED_SWEEPS, hasCounted ? 1 : 0);
    }
    if (roundPosition <= host.tenure().folded()) {
      reading = true;
      Key from = last == null ? kind : Layout.qualify(last, kind).end();
      boolean counts = !hasCounted;
      host.read(store -> find(store, from, Math.max(1, limit), counts), this::onFound);
    }
  }

  private void onFound(Found found) {
    reading = false;
    inRound = !found.isAll;
    last = found.isAll ? null : found.objects.getLast();
    outbox.onInherited(found.inheritedRows);
    found.objects.forEach(object -> outbox.onFound(object, position == 0));
    hasCounted = true;
    outbox.advanceWaiting();
  }

  /** On a worker. To count the rows, it reads on past the last object that it reports. */
  private Found find(ShardStore store, Key from, int limit, boolean counts) {
    var objects = new ArrayList<ObjectAddress>();
    long[] inherited = {0};
    store.scan(
        from,
        kind.end(),
        (stored, _) -> {
          var in = new Decoder(stored.bytes());
          ObjectAddress object = Layout.readObject(in);
          Key key = kind.raw(in.raw(in.remaining()));
          if (key.isIn(outbox.prefix(), outbox.prefix().end())) {
            inherited[0] += counts && key.isBelow(outbox.tenurePrefix()) ? 1 : 0;
            if (objects.size() < limit
                && (objects.isEmpty() || !objects.getLast().equals(object))) {
              objects.add(object);
            }
          }
          return counts || objects.size() < limit;
        });
    return new Found(objects, objects.size() < limit, inherited[0]);
  }
}
