package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.guard.ApplicationException;

/** Something for an object to handle in one turn. */
public interface Event {
  /** Handles the event, on a worker. */
  void run(Turn turn);

  /**
   * Called on the same worker if {@link #run} threw, with all that it did undone. What this writes
   * and emits takes its place. It must not throw, and so must not run the application's code.
   */
  void failed(Turn turn, ApplicationException failure);

  /**
   * Returns whether requests may pass this for a moment. Not if others like it are posted only as
   * it ends, as timers are: each batch would wait anew.
   */
  default boolean canWait() {
    return false;
  }
}
