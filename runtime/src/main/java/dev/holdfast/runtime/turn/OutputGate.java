package dev.holdfast.runtime.turn;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.Tenure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One object's output gate (G1 to G4). A batch's entry goes into the log at once. Its outputs wait
 * here until no failure can make them untrue, and leave in the order of the turns.
 */
final class OutputGate {
  private final Tenure tenure;
  private final ArrayDeque<Held> held = new ArrayDeque<>(2);
  private long lastWrite;
  private boolean fenced;

  /** A batch that waits for a durable position and a confirmed round. */
  record Held(Batch batch, boolean awaited, long position, long round) {}

  OutputGate(Tenure tenure) {
    this.tenure = tenure;
  }

  /** Logs a batch's writes, and holds its outputs. */
  void hold(Batch batch) {
    Invariant.check(!fenced, "a batch reached a fenced gate");
    byte[] entry = batch.entry;
    Invariant.check((entry != null) == (batch.writingTurns > 0), "a batch lacks its entry");
    boolean awaited = batch.isAwaited();
    if (entry != null) {
      lastWrite = awaited ? tenure.append(entry) : tenure.appendAtLeisure(entry);
      batch.entry = null; // The log may let go of it before the gate does.
    }
    long round = 0;
    if (batch.readingTurns() > 0) {
      // G3: for a turn that wrote nothing, a new round shows that no other owner had taken over,
      // and answered for newer writes, before the turn's event arrived.
      round = tenure.nextRound();
    }
    // G2: a batch that wrote nothing may still reveal the writes before it.
    held.add(new Held(batch, awaited, lastWrite, round));
  }

  /** Releases the outputs of every batch that may now be seen, and tells {@code released} of it. */
  void release(Consumer<Held> released) {
    while (!held.isEmpty()
        && held.peek().position <= tenure.durable()
        && held.peek().round <= tenure.confirmedRound()) {
      Held next = held.remove();
      next.batch.outputs.forEach(Output::release);
      released.accept(next);
    }
  }

  /** G4: shuts the gate for good, and returns the events whose outputs will never leave. */
  List<Event> fence() {
    fenced = true;
    var events = new ArrayList<Event>();
    held.forEach(next -> events.addAll(next.batch.events));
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
}
