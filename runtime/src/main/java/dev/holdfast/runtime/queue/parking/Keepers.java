package dev.holdfast.runtime.queue.parking;

import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.state.Key;
import java.util.List;

/** The code that stores each kind of parked event. Its methods are called within a turn. */
public interface Keepers {
  /** A parked timer, and its place in the order of their times. */
  record ParkedTimer(Key place, Label label) {}

  /** Takes a parked event out of storage, and runs its handler. Its notice has been removed. */
  void retry(Turn turn, Notice notice);

  /** As {@link #retry}, without running the handler. */
  void drop(Turn turn, Notice notice);

  /** Returns up to {@code most} of the parked timers from a place on, and none only at the end. */
  List<ParkedTimer> timersFrom(Turn turn, Key place, int most);

  /** Returns the labels of the first events that wait behind a notice's own, up to {@code most}. */
  List<Label> behind(Turn turn, Notice notice, int most);
}
