package dev.holdfast.runtime.queue;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.Turn;

/** An event of the runtime's own. It runs none of the application's code, so it cannot fail. */
@FunctionalInterface
public interface SystemEvent extends Event {
  /** Only makes a worker ask the object's lanes for their events. */
  SystemEvent NUDGE = _ -> {};

  @Override
  default void failed(Turn turn, ApplicationException failure) {
    // An interrupt that was meant for a handler may have come late. Anything else throws again,
    // and suspends the object.
    run(turn);
  }

  @Override
  default void postpone(Turn turn) {
    run(turn);
  }
}
