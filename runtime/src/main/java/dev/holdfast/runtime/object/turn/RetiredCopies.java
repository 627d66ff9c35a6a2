package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.state.Key;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;

/**
 * Saves copies of values with retired components, for a turn whose entry had no room for them. That
 * turn is undone, and runs again after this one. So however much it copies, no turn makes more than
 * one entry, and each waits for room in memory and in the log as any other does.
 */
final class RetiredCopies implements Event {
  private final ArrayDeque<Map.Entry<Key, byte[]>> unwritten;

  RetiredCopies(List<Map.Entry<Key, byte[]>> copies) {
    unwritten = new ArrayDeque<>(copies);
  }

  @Override
  public void run(Turn turn) {
    // A view may show the copies, and only an instance tells its feeds of a write.
    var _ = turn.instance();
    // The gate keeps this event, and does not count what it holds.
    while (!unwritten.isEmpty()) {
      Map.Entry<Key, byte[]> copy = unwritten.remove();
      turn.state().write(copy.getKey(), copy.getValue());
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {}
}
