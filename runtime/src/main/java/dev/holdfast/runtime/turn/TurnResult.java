package dev.holdfast.runtime.turn;

import java.util.List;

/**
 * What a worker hands back to the loop after a turn.
 *
 * @param entries none if the turn wrote nothing. The last is the turn's own, and there is seldom
 *     another.
 * @param failed whether the handler threw
 * @param objectBytes roughly how much memory the object now holds
 */
record TurnResult(
    Event event,
    List<byte[]> entries,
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
      List<byte[]> entries,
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
        entries,
        outputs,
        failed,
        queuedNanos,
        endedAtNanos,
        turn.weightBytes(),
        Resident.weightOf(event),
        outputBytes);
  }

  boolean wrote() {
    return !entries.isEmpty();
  }

  long entryBytes() {
    long bytes = 0;
    for (byte[] entry : entries) {
      bytes += entry.length;
    }
    return bytes;
  }
}
