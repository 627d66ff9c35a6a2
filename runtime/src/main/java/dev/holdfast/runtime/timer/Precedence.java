package dev.holdfast.runtime.timer;

import dev.holdfast.runtime.port.ObjectAddress;

/** What may have to reach an object before its timers do: the answers to its calls. */
public interface Precedence {
  /** For the loop: whether a timer that is so late must still wait for what may be on its way. */
  boolean isInDoubt(ObjectAddress object, long lateMillis);

  /** For any thread: whether something has come that the object has yet to handle. */
  boolean isOwed(ObjectAddress object);
}
