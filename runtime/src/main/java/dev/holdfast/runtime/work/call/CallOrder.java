package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.CallId;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.SystemEvent;
import java.util.function.Consumer;

/**
 * An operator's order about one call. Only the caller's turns know for sure whether the call is
 * still open. The order runs none of the application's code, so a stopped object obeys it too.
 */
record CallOrder(CallId id, Consumer<Boolean> done, Action action) implements SystemEvent {
  /** Acts on an open call, and returns whether it could. */
  interface Action {
    boolean apply(Turn turn, CallLane lane, PendingCall call);
  }

  @Override
  public void run(Turn turn) {
    boolean obeyed = obey(turn);
    turn.emit(() -> done.accept(obeyed));
  }

  private boolean obey(Turn turn) {
    for (CallLane lane : ObjectQueues.of(turn).consumers(CallLane.class)) {
      PendingCall call = lane.rows().findUnanswered(id.number());
      if (call != null && call.stored().series() == id.series()) {
        return action.apply(turn, lane, call);
      }
    }
    return false;
  }
}
