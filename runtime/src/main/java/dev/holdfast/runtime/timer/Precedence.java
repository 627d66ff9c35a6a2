package dev.holdfast.runtime.timer;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.turn.Turn;

/** What may have to reach an object before its timers do: the answers to its calls. */
public interface Precedence {
  /** A timer is <em>brief</em> if it is known to have been set for less than this. */
  long BRIEF_MILLIS = 200;

  /** For the loop: whether a timer that is so late must still wait for what may be on its way. */
  boolean isInDoubt(ObjectAddress object, long lateMillis, boolean brief);

  /** For any thread: whether something has come that the object has yet to handle. */
  boolean isOwed(ObjectAddress object);

  /** Within a timer's turn: the same, by what is stored, and so also of earlier owners' time. */
  boolean isOnRecord(Turn turn);
}
