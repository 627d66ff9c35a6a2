package dev.holdfast.runtime.turn;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.Tenure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One object's output gate (G1 to G4). A turn's entry goes into the log at once. Its outputs wait
 * here until no failure can make them untrue, and leave in the order of the turns.
 */
final class OutputGate {
  private final Tenure tenure;
  private final ArrayDeque<Held> held = new ArrayDeque<>(2);
  private long lastWrite;
  private boolean fenced;

  /** A turn that waits for a durable position and a confirmed round. */
  record Held(
      Event event,
      List<Output> outputs,
      long weightBytes,
      boolean awaited,
      long endedAtNanos,
      long position,
      long round) {}

  OutputGate(Tenure tenure) {
    this.tenure = tenure;
  }

  /** Logs a turn's writes, and holds its outputs. */
  void hold(TurnResult turn) {
    Invariant.check(!fenced, "a turn reached a fenced gate");
    long round = 0;
    boolean awaited = turn.entry() == null || isAwaited(turn.outputs());
    if (turn.entry() != null) {
      turn.outputs().forEach(Output::appending);
      lastWrite = awaited ? tenure.append(turn.entry()) : tenure.appendAtLeisure(turn.entry());
    } else {
      // G3: with no entry of its own to be accepted, only a new round can show that no other owner
      // had taken over, and answered for newer writes, before this turn's event arrived.
      round = tenure.nextRound();
    }
    // G2: a turn that wrote nothing may still reveal the writes before it.
    held.add(
        new Held(
            turn.event(),
            turn.outputs(),
            turn.eventBytes() + turn.outputBytes(),
            awaited,
            turn.endedAtNanos(),
            lastWrite,
            round));
  }

  /** Releases the outputs of every turn that may now be seen, and tells {@code released} of it. */
  void release(Consumer<Held> released) {
    while (!held.isEmpty()
        && held.peek().position <= tenure.durable()
        && held.peek().round <= tenure.confirmedRound()) {
      Held turn = held.remove();
      turn.outputs.forEach(Output::release);
      released.accept(turn);
    }
  }

  /** G4: shuts the gate for good, and returns the events whose outputs will never leave. */
  List<Event> fence() {
    fenced = true;
    var events = new ArrayList<Event>();
    held.forEach(turn -> events.add(turn.event));
    held.clear();
    return events;
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  /** Returns the position of the object's last entry, or 0 if it has made none since it loaded. */
  long lastWrite() {
    return lastWrite;
  }

  private static boolean isAwaited(List<Output> outputs) {
    for (Output output : outputs) {
      if (output.isAwaited()) {
        return true;
      }
    }
    return false;
  }
}
