package dev.holdfast.runtime.parking;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link Replay} an object's parked timers in the order in which they were due. Their
 * notices lie in the order of their names, and may be too many for memory. So each first gets a
 * <em>place</em>, a row that the store sorts, and that goes once its timer has been tried.
 */
final class TimerOrder {
  private static final int PLACED_AT_ONCE_MAX = 1024;
  private static final byte[] NOTHING = {};

  private final Keepers keepers;
  private final Key notices;
  private final Key places;

  /** Every notice below this key has its place. */
  private volatile Key unplaced;

  /** No place is left below this key, which spares each scan the rows that were deleted. */
  private volatile Key first;

  record Placed(Key place, Key key, Notice notice) {}

  TimerOrder(Keepers keepers, ObjectAddress object) {
    this.keepers = keepers;
    notices = Notice.timersOf(object);
    places = Layout.Part.TIMER_ORDER.of(object);
    unplaced = notices;
    first = places;
  }

  /**
   * Returns the earliest timers whose places are left, or null if there are none. An empty list
   * means that it must be asked again, in another turn.
   */
  @Nullable List<Placed> next(Turn turn, int most) {
    if (placeSome(turn)) {
      return List.of();
    }
    List<Map.Entry<Key, byte[]>> rows = turn.state().scan(first, places.end(), most).list();
    if (rows.isEmpty()) {
      return null;
    }
    first = rows.getFirst().getKey();
    var found = new ArrayList<Placed>();
    for (var row : rows) {
      Decoder rest = row.getKey().after(places);
      Key.readNumber(rest);
      Key key = notices.raw(rest.raw(rest.remaining()));
      Notice notice = Notice.at(turn, key);
      if (notice != null && placeOf(turn, key, notice).equals(row.getKey())) {
        found.add(new Placed(row.getKey(), key, notice));
      } else {
        // The timer has been cancelled, dropped or set anew since it got this place.
        turn.state().write(row.getKey(), null);
      }
    }
    return found;
  }

  private boolean placeSome(Turn turn) {
    var rows = turn.state().scan(unplaced, notices.end(), PLACED_AT_ONCE_MAX).list();
    if (rows.isEmpty()) {
      return false;
    }
    for (var row : rows) {
      turn.state().write(placeOf(turn, row.getKey(), Notice.decode(row.getValue())), NOTHING);
    }
    Key rest = rows.getLast().getKey().successor();
    turn.emit(() -> unplaced = rest);
    return true;
  }

  private Key placeOf(Turn turn, Key key, Notice notice) {
    Decoder name = key.after(notices);
    return places.number(keepers.dueMillis(turn, notice)).raw(name.raw(name.remaining()));
  }
}
