package dev.holdfast.runtime.work.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.state.Key;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.1.0 could convert a parked answer twice. Its notice names only one of the two calls, so
 * nothing else would end the other, or free the timers that guard it. For the object's worker.
 */
final class ParkedTwins {
  private static final int CALLS_PER_TURN = 16;

  private final Lane lane;

  /** Null once every converted call has been looked at. */
  private @Nullable Key from;

  ParkedTwins(Lane lane) {
    this.lane = lane;
    boolean isConverted = LaneName.parse(lane.name()).destination().equals(LaneName.NO_DESTINATION);
    from = isConverted ? Index.START : null;
  }

  boolean areGone() {
    return from == null;
  }

  void endSome(Turn turn, CallLane calls) {
    List<Index.Row> rows =
        from == null ? List.of() : lane.table(Lane.Table.ASIDE).scan(from, CALLS_PER_TURN);
    for (Index.Row row : rows) {
      ItemNumber number = ItemNumber.read(new Decoder(row.key().bytes()));
      PendingCall call = Objects.requireNonNull(calls.rows().find(number));
      if (!ParkedAnswers.hasNotice(turn, call)) {
        calls.end(call);
      }
    }
    from = rows.isEmpty() ? null : rows.getLast().key().successor();
  }
}
