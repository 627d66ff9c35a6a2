package dev.holdfast.runtime.parking;

import dev.holdfast.runtime.turn.Label;
import dev.holdfast.runtime.turn.Turn;
import java.util.List;

/** The code that stores each kind of parked event. Its methods are called within a turn. */
public interface Keepers {
  /**
   * Takes a parked event out of storage, and returns what runs its handler. The event's notice has
   * been removed by then.
   */
  Runnable unpark(Turn turn, Notice notice);

  /** Returns when a notice's timer was due, or 0 if the timer is gone. */
  long dueMillis(Turn turn, Notice notice);

  /** Returns the labels of the first events that wait behind a notice's own, up to {@code most}. */
  List<Label> behind(Turn turn, Notice notice, int most);
}
