package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ObjectState;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings what an object's next few turns will need into the processor's cache. Other cores wrote
 * their events, and their rows lie anywhere. Each turn alone would wait for memory many times in a
 * row, but in a loop that does little else the waits overlap.
 */
final class Lookahead {
  /** What so many turns need is still in the cache when the last of them runs. */
  static final int LETTERS_MAX = 15;

  private Lookahead() {}

  /** Call it within a turn. It changes nothing that any turn can see. */
  static void prefetch(List<Letter> line, ObjectState state) {
    if (line.isEmpty()) {
      return;
    }
    for (int i = 0; i < line.size(); i++) {
      Letter letter = line.get(i);
      letter.prefetched = true;
      letter.checksum = letter.event.prefetch();
    }
    var keys = new ArrayList<Key>(line.size());
    for (int i = 0; i < line.size(); i++) {
      line.get(i).event.addLikelyKeys(keys);
    }
    state.prefetch(keys);
  }
}
