package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.state.Key;
import org.jspecify.annotations.Nullable;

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
   * Called in place of {@link #failed} if this jar does not know all that the turn met. The event
   * must come again later, however often this happens, or its sender must be told to repeat it.
   */
  default void awaitAnotherJar(Turn turn, ApplicationException failure) {
    postpone(turn);
  }

  /**
   * Identifies the event. Any thread may ask, but none does while turns are few, small and quick.
   * An event that runs the application's code overrides this, {@link #park} and {@link #postpone}.
   */
  default Label label() {
    return Label.NONE;
  }

  /**
   * For the worker, shortly before its turn: lists the objects that the turn will read and that so
   * many others lead to, from 0 up to {@link Lookahead#DEPTHS}. The nearer ones have been fetched.
   */
  default void listParts(int depth, Parts parts) {}

  /**
   * For the worker, after that: returns a row that its turn will probably read, if it knows one.
   */
  default @Nullable Key likelyRow() {
    return null;
  }

  /** The same for a young timer that its turn will probably cancel: its position, or else 0. */
  default long likelyTimer() {
    return 0;
  }

  /** Returns false only if no earlier owner can have begun this event. */
  default boolean mayHaveRun() {
    return true;
  }

  /**
   * Called in place of {@link #run} if the object is stopped. It must keep the event for an
   * operator to retry, or else tell its sender, and like {@link #failed} it must not throw.
   */
  default void park(Turn turn, String reason) {}

  /**
   * Called in place of {@link #run} if the bulkhead has no room for the event's handler. It must
   * have the event come again later. An {@link ExternalEvent} is refused instead.
   */
  default void postpone(Turn turn) {}

  /**
   * G4: called on the loop if the activation ends before the turn's outputs are released. The turn
   * may or may not have run, may still be running, and may or may not survive.
   */
  default void abandoned() {}

  /**
   * Returns whether nobody would notice a short delay. Its turn may then wait for a worker that is
   * woken anyway. If it is internal, arrivals that come up to a quarter of a second later pass it.
   */
  default boolean canWait() {
    return false;
  }
}
