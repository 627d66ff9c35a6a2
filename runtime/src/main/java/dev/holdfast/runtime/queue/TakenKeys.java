package dev.holdfast.runtime.queue;

import dev.holdfast.runtime.state.Key;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * A set of keys that knows its lowest. Nearly all come in rising order, and those need no tree, in
 * which a show's thousands of open charges cost a twentieth of its time.
 */
final class TakenKeys {
  private final SequencedSet<Key> rising = new LinkedHashSet<>();
  private final NavigableSet<Key> others = new TreeSet<>();

  int size() {
    return rising.size() + others.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  boolean contains(Key key) {
    return (!rising.isEmpty() && rising.contains(key)) || others.contains(key);
  }

  boolean add(Key key) {
    boolean rises = rising.isEmpty() || rising.getLast().isBelow(key);
    return rises
        ? !others.contains(key) && rising.add(key)
        : !rising.contains(key) && others.add(key);
  }

  void remove(Key key) {
    if (!rising.remove(key)) {
      others.remove(key);
    }
  }

  Key first() {
    if (rising.isEmpty()) {
      return others.first();
    }
    return others.isEmpty() ? rising.getFirst() : rising.getFirst().min(others.first());
  }
}
