package dev.holdfast.runtime.call;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.turn.Event;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.function.Consumer;

/**
 * An operator's order about one call. Only the caller's turns know for sure whether the call is
 * still open. The order runs none of the application's code, so a stopped object obeys it too.
 */
record CallOrder(CallId id, Consumer<Boolean> done, Action action) implements Event {
  /** Acts on an open call, and returns whether it could. */
  interface Action {
    boolean apply(Turn turn, CallId id, StoredCall call);
  }

  static void give(
      ObjectHost host, ObjectAddress caller, String id, Consumer<Boolean> done, Action action) {
    CallId.parse(id)
        .ifPresentOrElse(
            parsed -> host.deliver(caller, new CallOrder(parsed, done, action)),
            () -> done.accept(false));
  }

  @Override
  public void run(Turn turn) {
    StoredCall call = id.find(turn);
    boolean obeyed = call != null && action.apply(turn, id, call);
    turn.emit(() -> done.accept(obeyed));
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    turn.emit(() -> done.accept(false));
  }
}
