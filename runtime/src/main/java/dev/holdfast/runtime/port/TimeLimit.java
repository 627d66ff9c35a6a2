package dev.holdfast.runtime.port;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.guard.Guard;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs a feed's code for a thread that serves the watchers of many objects, and so cannot wait for
 * it for ever. Any thread but the loop may call it.
 */
public interface TimeLimit {
  /** Waits for as long as it takes, which suits a world with one thread. */
  TimeLimit NONE =
      new TimeLimit() {
        @Override
        public <R> R call(ObjectAddress object, String name, Supplier<R> code)
            throws ApplicationException {
          return Guard.call(code);
        }

        @Override
        public List<StoppedObject> overdue() {
          return List.of();
        }
      };

  /**
   * As {@link Guard#call}, but it also fails if the code takes too long. That code may then still
   * be running, so nothing that it touches may be used again.
   *
   * @param name what an operator calls this code of the object's
   */
  <R> R call(ObjectAddress object, String name, Supplier<R> code) throws ApplicationException;

  /** The same for code of a load that has been replaced, whose failure says nothing of the jar. */
  default <R> R callReplaced(ObjectAddress object, String name, Supplier<R> code)
      throws ApplicationException {
    return call(object, name, code);
  }

  /** A clock by which callers keep their work short. Where code takes no time, it stands still. */
  default long nanos() {
    return 0;
  }

  /** Returns the code that took too long, and has still not returned. The loop may ask. */
  List<StoppedObject> overdue();
}
