package dev.holdfast.runtime.turn;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker hands back to the loop after a turn.
 *
 * @param entry the log entry, or null if the turn wrote nothing
 * @param failed whether the handler threw
 * @param objectBytes roughly how much memory the object now holds
 */
record TurnResult(
    Event event,
    byte @Nullable [] entry,
    List<Output> outputs,
    boolean failed,
    long queuedNanos,
    long endedAtNanos,
    long objectBytes,
    long eventBytes,
    long outputBytes) {

  /** Weighs the turn on the worker, which has just touched all that must be weighed. */
  static TurnResult of(
      Event event,
      byte @Nullable [] entry,
      Turn turn,
      boolean failed,
      long queuedNanos,
      long endedAtNanos) {
    List<Output> outputs = turn.takeOutputs();
    long outputBytes = 0;
    for (Output output : outputs) {
      outputBytes += output.weightBytes();
    }
    return new TurnResult(
        event,
        entry,
        outputs,
        failed,
        queuedNanos,
        endedAtNanos,
        turn.weightBytes(),
        Resident.weightOf(event),
        outputBytes);
  }
}
