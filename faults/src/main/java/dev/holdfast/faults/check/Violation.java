package dev.holdfast.faults.check;

import dev.holdfast.faults.history.Event;
import java.util.List;

/** A broken promise, with the lines of the record that show it, the offending one first. */
public record Violation(Promise promise, String explanation, List<Event> evidence) {
  public long time() {
    return evidence.getFirst().start();
  }
}
