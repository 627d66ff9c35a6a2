package dev.holdfast.sandbox;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.guard.Guard;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one load has left with the JDK, which would keep it for as long as the process runs. */
final class Holdings {
  private static final Logger log = LoggerFactory.getLogger(Holdings.class);

  private final SequencedMap<Object, Runnable> undoings = new LinkedHashMap<>();

  private volatile boolean isReleased;

  /** {@code undoing} may run the application's code. It runs at once if the load has ended. */
  void add(Object held, Runnable undoing) {
    synchronized (undoings) {
      if (!isReleased) {
        undoings.put(held, undoing);
        return;
      }
    }
    undo(undoing);
  }

  /** For what the application has taken back itself, perhaps at each request. */
  void forget(Object held) {
    synchronized (undoings) {
      undoings.remove(held);
    }
  }

  boolean isReleased() {
    return isReleased;
  }

  void release() {
    Runnable[] due;
    synchronized (undoings) {
      isReleased = true;
      due = undoings.reversed().values().toArray(Runnable[]::new);
      undoings.clear();
    }
    for (Runnable undoing : due) {
      undo(undoing);
    }
  }

  static void undo(Runnable undoing) {
    try {
      Guard.run(undoing);
    } catch (ApplicationException failure) {
      log.warn("Failed to take back what an earlier load had registered", failure);
    }
  }
}
